# The server retries waiting work

## Problem

After a restore, work waits for other work that has not returned yet. In 0.3.0 each SDK retried its own, with doubling intervals, and an
operator ran `retry-base-lost` for devices that were offline again. That was three implementations. The office's ran on virtual threads, so the
simulation never saw it, and none of them knew the order between devices.

## Options

| Question | Chosen | Not built, and why |
|---|---|---|
| What is a retry? | A new transaction with a `resolve`. That already excludes a second commit and a commit after a dismissal | Replacing the verdict in place: verdicts are final for devices, the feed and backups |
| Who orders them? | The root's leader, one at a time, over all shards | Each home shard by itself. A sale's `add` has no guard, so it would overtake a waiting restock on another shard, and stop it as its successor |
| Who starts a pass? | A shard that has waiting work or has just decided recovered work. The root keeps no durable state | A timer on the root, which would wake idle groups for ever in any restored cluster |
| How is work found? | An index by epoch and origin, cleaned by the pass | Scanning the inbox, which loads every refusal. Sorting in memory, which is unbounded |
| Will it commit? | A *trial*: the real upload, which the coordinator aborts instead of logging | The office's draft tree, which blocks threads and sees no stamps, grants or rules. Storing each failure, which is a feed event a minute for each entry |

The office's dry runs of bulk actions and of waiting work use the same trials. `GuardTrial` still lists the conflicts of single retries,
because a verdict has neither the current values nor all failing guards.

A failure is stored if its operation or guard differs from the last one, at most 8 times. Otherwise an entry that first lacked a node would never
show the successor or the missing grant that stops it now.

## Wrong guesses

- We first meant to retry all waiting work of a backup. A second restore can lose the acknowledged dismissal of such work, and the server would commit it before
  the dismissing device returns. So only verdicts of the current epoch are indexed, and a person retries the others in bulk.
- The first retries had the latest base. A model's review showed that this drops the grants at the work's own base. They now have that base, lowered to the cut.
  The store's next sync still advances its pin, so an order whose account was reassigned meanwhile can need a person.
- Dismissals were left out, as holding no work. A resent dismissal can return before its refusal, and the work was then open again. One whose target
  commits instead is retried until the next restore, and is in no listing of the inbox.
- An entry showed only retries with its own home key. A resent retry of another store is what further retries must repeat, so its verdict is copied to the
  first attempt's shard, where the filter by reason runs.

## Numbers

`ServerRetryScriptTest` commits a backlog of 300 within 70 simulated seconds. Throughput on real nodes was not measured: each retry is a read, a commit and a delete of
its entry, one after the other. If a restore without an archive leaves 100,000 entries, retries of disjoint nodes will have to overlap.

## Bulk actions

`skip` leaves out only writes that consent could apply. Leaving out every failing operation would resolve an order without its `insert`, which is a silent dismissal.
A bulk retry ignores dependents that the filter does not match: finding them scans the author's transactions for each entry.
