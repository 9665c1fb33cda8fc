# Retries in the inbox

## Problem

`/v1/inbox/retry` made each operation again on the latest snapshot. A refused merge then ended the order
that had refused it, and a refused edit overwrote a value that the console had never shown. Each
failed retry added an inbox entry that outlived the commit. Only the chosen options were timed.

## A view on the server

A replay is tried on a view, and the server has no replica. Downloading the subtrees into a temporary
device, as the command line once did without data, has no bound. The server instead reads a snapshot on
demand and lays the draft's operations over it. Field writes and ensures are deferred, so an order of
inserts and additions reads no more than before. A subtree past 100,000 nodes is cut off like a partial
replica: its hash differs, and the history decides.

Observing costs a read of what an operation overwrites or discards. `/v1/transact` on one node with three
shards and 50,000 children, in milliseconds, for three alternating runs from a cold start on a busy
32-core machine:

| Request | f144a83 | With the view |
|---|---|---|
| Insert all | 2,055; 1,872; 453 | 1,706; 691; 460 |
| Set a field of each, by path | 2,099; 3,533; 896 | 4,197; 1,426; 958 |
| Set one field, median of 41 | 20; 13; 11 | 17; 14; 11 |
| Delete the parent | 1,021; 179; 129 | 872; 636; 768 |
| `mergeWithChildren` | | 4,525; 1,532; 1,302 |
| Its event in the feed | | 1,709; 1,297; 1,207 |

Only the delete is clearly slower, because it now reads the subtree. The new column has the new
evaluator too.

## Consent

The SDK takes a person's retry as consent for the edit that the refusal named, because the device shows
the current value. An API caller has seen only the refusal. Requiring `consent` for that edit too would
add a second request to the commonest repair. The server instead computes the consent on the snapshot
of the refusal, so it is void once the value differs.

## One entry for all attempts

| Option | Result |
|---|---|
| Index every failed attempt, and filter when listing | Entries of resolved work stay in the index for ever, and a card jumps to the last page |
| Replace the index entry at each failed retry | Needs a read on the commit path |
| Index only first attempts, and attach the newest retry when listing | Chosen. Paging is stable, and a resolution deletes one key as before |

The office's retry has the first attempt's home key, so a split never separates the two.

## Retrying all work after a restore

`BASE_LOST` also stands for a missing grant. A bulk retry under the administrator's token would have
committed whatever any device had sent with an old epoch. It therefore runs with the grants that the
author's pin recorded last.

## `mergeWithChildren` in the feed

A consumer with a `path` must learn which orders entered or left it. Storing the expansion would make
each such commit larger for a reader that may not exist. The feed plans the merge again on the snapshot
before the commit, with the same `MergePlan`, and lists plain `ensure`, `set`, `move` and `merge` effects.
Those are the effects that SDKs used to send, so consumers need no change.
