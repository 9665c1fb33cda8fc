# Leases on the positions of ancestors

## Problem

Rules and the label of recorded grants need the present path of each node. Release 0.3.0 learned the ancestors by evaluating the upload, asked for them in a second round, and evaluated
again: 2.4 evaluations for each upload. Under rules that round took logged locks on the directories near the root, and the root's shard got 2.8 calls for each sync.

## Options

| Option | Result |
|---|---|
| Predict the ancestors from the grants, and ask in the first round | A model's profile measured 1.0 ms less without rules. The calls and the logged locks near the root stay |
| A cache that only covers the base | [Wrong](bugs/k8-stale-ancestor-bypasses-seal.md): an edit committed in a sealed archive |
| Shards subscribe to a position, and a rename locks on all subscribers | No expiry and no renewal, but a rename then needs every shard, and splits must copy the subscriptions. Not built |
| A change takes a timestamp above the lease at once | All later commits of its shards would be dated in the future, and wait for that date. Not built |
| **A lease in timestamps, which a change waits for** | Chosen. The cache already had a timestamp through which an entry is final, and it can now be in the future |

[dead-shards.md](dead-shards.md) had rejected leases, because they would have to outlast an outage. These do not: the edges still serve then.

- The exclusive lock does not wait for leases. A delete of a contact takes the same lock as a rename of its territory, so only the coordinator knows whether a leased node changes.
- The first design bounded leases by the read ceiling, which needed no log entry. But the ceiling's lead delays the first verdicts of a new leader, and is too short for links between regions.
  The bound now has its own key, and a new leader delays only changes of headers.
- An attempt that meets a lease aborts, so that uploads below the node go on under locks. A delete of many territories would meet new leases each time, so the second attempt waits with its locks.
- An empty history gets no lease, because a node is created under a shared lock.

## Cost

A move, rename or delete of a node above an upload of the last half second waits for that long. For a directory that all uploads pass it waits up to 5 s.
At under one upload in 5 s for each node, an upload asks the directory's shard, and is evaluated twice as before.

## Measurements

`bench/measure-sync --devices 6000` on 6 cores of a busy machine (load 20 to 55), one run each, with other changes between them:

| | Before | After |
|---|---|---|
| CPU ms for each sync | 15.5 | 13.9 |
| Of that in `Attempt.evaluate` | 2.8 | 1.9 |
| Allocated MB | 3.07 | 2.72 |

`PositionLeaseScriptTest` fails in 4 cases if changes ignore leases, and in 2 if a new leader forgets them.

## The rounds that remained

A log of the needs of each further round, over 6,785 uploads of the same workload:

| Need | Rounds | Change |
|---|---|---|
| Only the lock on a refused transaction's own ID | 1,701 | Each upload now locks the undecided IDs of its store in its first round. A resolve that finds no verdict takes that lock too, and reads again |
| Prices that the node had not cached yet | 602 | None. They end once the cache is warm |
| A lease that had ended before the timestamps were drawn, at a median wait of 315 ms | 163 | None |
| Others | About 100 | None |

We had expected the causes of refusals to need further facts. They almost never did.

With 80 ms between the nodes of the simulation, a sync takes 409 to 428 ms, which is five round trips: two for the prepare, one for the decision, and two for the finish and the scans behind it.
Answering a prepare while it replicates would save none, because the decision must not be logged before the locks are. Parallel commits would save one, at the price of a record on each participant
([commit-latency.md](commit-latency.md#fewer-rounds)). Neither was built.
