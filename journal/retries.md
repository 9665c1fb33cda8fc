# Retries, consent and automatic retries

## Problem

At `f144a83` a retry made the operations again on the current base. So a retried merge discarded an
order that had arrived meanwhile, and nobody was asked. After a restore, work that was resent before
the work it needed waited for a person. [validation.md](validation.md) has the replay rule. This entry
covers what the SDK builds on it.

## Consent

| Option | Result |
|---|---|
| Operation indexes and the watermark that was shown | Not built for devices. Under live sync the watermark moves with every change in scope, so most consents would expire for no reason. The inbox uses it, because the server can read any snapshot |
| Keep the operation as it was observed at the preview, with its old base | Not built. A transaction has one base, and the pin may have passed it |
| A token: the index and a hash of what the view displays for that operation | Chosen. It holds through unrelated downloads, and is void after a related one |

A retry counts as consent for the edit that its refusal named. The first version applied that after a
redirect too, so it overwrote a field of another node unasked.

The view cannot judge a replay on data that it does not carry, nor a reference from outside its scope.
Listing every such operation would ask for consent to a list that is empty. Instead the server tries
it once, and the next preview lists an operation that failed as a replay. That costs one attempt.

A dependent that would fail used to block the whole retry. Inserted nodes now keep their IDs, so it can
stay a refusal and be retried later. Consent and amendments then concern one transaction only.

## Automatic retries

A retry at every sync is unbounded, and a fixed number of them runs out before a device that is offline
for days has resent. So the replay is tried on the view first, which costs no attempt. That does not
cover a missing node: the view cannot tell it from one that is not carried. Such work gets 8 attempts
and then doubling intervals, and an attempt at once when the node arrives.

The first version sent an attempt at once whenever the view had all nodes. Work that lacked a grant
then used its 64 attempts in 64 syncs: 1,000 seeds of `ConflictScenario` made 8,378 automatic retries
for 931 `BASE_LOST` verdicts. Such work now gets the doubling intervals too.

`ResendScenario` requires that resends and automatic retries rebuild the tree exactly. At first it
failed 263 of 1,000 seeds: with pruned history, a failed replay was `HISTORY_PRUNED` instead of
`BASE_LOST`, so nothing retried it. The server now fails a replay without reading its predecessors, and
the same seeds pass.
