# The order of resends

[One rule](recovered-work.md) has replaced this design.

## Problem

A resend was judged only by the values that its author had seen. With a recurring value or a `max`, an earlier
write silently replaced a later one. Many other acknowledged orders never committed again.

## Options

A model of fields compared four rules on 200,000 conflicting histories, with devices returning in a random order.

| Rule | Silently wrong | Left in the inbox |
|---|---|---|
| Observed values | 5,929 | 51,738 |
| The value that the commit had really replaced | 5,470 | 48,756 |
| Also: never overwrite a later resend | 0 | 73,277 |
| Recompute the field in the original order | 0 | 0 |

## Decision

The last rule, as far as it needs no rewritten history. [The contract](../docs/concepts/validation.md#after-a-restore) has the details.

- A device's timestamp is only a claim, so receipts are signed with a secret that backups hold. An unsigned
  receipt can send another's resend to the inbox, but never replaces it.
- A version stores the first commit of its resend. Timestamps are compared only within one epoch, because work
  made after a restore has not seen the lost work.
- A failed resend gets a receipt for its operations, which its retries present. Turning every failure into
  `BASE_LOST` was rejected, because that hides the cause.
- A resent addition must know whether a later `set` is back. `CommutingRuns` keeps that from being quadratic on a
  busy counter.

## Cost

None of this was measured.

- From its first backup on, a cluster computes an HMAC for each commit, and adds about 30 bytes to its verdict.
- A delete or merge then also reads its whole subtree, up to the limit for a hash.
- A resend can take a further round for the history of its fields.
- For 30 days after a restore, no history since the backup is pruned.

## What remains

An addition behind a later `max` or `min`, and an edit behind a later merge that copied its node, wait in the inbox. `RestoreGapScriptTest` shows them.
An insert [no longer does](bugs/insert-behind-later-resend.md).

A prototype recomputed the counter in the original order, and wrote the difference as the addition's operand. That was right for one addition.
With `add -5`, `add 5` and `max 12` on 10 it silently gave 15 for 12, because the first version had lost its real operand. Storage derives
the value of a relative write from its operand, so a fix needs a version that holds both.

`ReorderScenario` first ended with 8 silent differences and 138 inboxes in seeds 1 to 3,000. Making a resend wait for the
deletes and merges that it had followed left 4 and 93. Seeds 900,001 to 906,000 then had 8 and 217. Listing
the namesakes of a `mergeWithChildren` in its receipt removed 2 of these 12 differences.

With [the redirects in the receipt](bugs/later-merge-forwards-resend.md), seeds 1 to 80,000 and 900,001 to 910,000 had 5 silent differences, from
[a delete](bugs/resent-delete-ends-moved-child.md) and [a refused retry](bugs/refused-retry-replaces-resend.md). These 5 seeds pass with the fixes; the others were not run again.
Of the 90,000, 135 reported a new fallback, and 2,860 needed a person:

| Guard of the earliest work in the inbox | Seeds |
|---|---|
| `VALUE_CHANGED` | 1,265 |
| `NODE_ENDED` | 991 |
| `UNSEEN_CHANGE` | 371 |
| `NAME_TAKEN` | 184 |
| Others | 49 |

With the receipts' former nodes, the fresh seeds 5,000,001 to 5,100,000 had no silent difference and no violation. In 97,092 the tree was rebuilt, 159 reported a new
fallback, and 2,749 needed a person. Only the first group's trees are compared with the original; the checker judges all.

| Guard of the earliest work in the inbox | Seeds |
|---|---|
| `VALUE_CHANGED` | 1,346 |
| `NODE_ENDED` | 923 |
| `UNSEEN_CHANGE` | 381 |
| `NAME_TAKEN` | 65 |
| Others | 34 |

At ecced2c0, the fresh seeds 83,000,001 to 83,100,000 again had no silent difference and no violation. In 97,021 the tree was rebuilt, 137 reported a new fallback, and 2,842 needed a
person: 1,413 for `VALUE_CHANGED`, 909 for `NODE_ENDED`, 420 for `UNSEEN_CHANGE`, 71 for `NAME_TAKEN` and 29 for others. The scenario has no rules, and all its devices are administrators.
