# Which commits a download waits for

## Problem

A read at the watermark `W` waited for the end of every attempt that was prepared in its partitions with a proposal below `W`. A warehouse has the orders of 1,000 reps,
and an attempt stays prepared until its slowest shard has answered. So any slow shard was in every download's path. At [full size](where-the-time-goes.md), the slowest 1% of the syncs
spent 617 of 922 ms in the download. With two of twelve nodes down, nearly all syncs stalled.

That the gate was the cause had only been inferred. The storm below confirms it, and the stage `gate` now measures it.

## What has to be waited for

The replica is the tree at one timestamp `W`, on all shards. `W` is at least the device's own commit and each commit that was acknowledged before the sync began. Take another rep's attempt A in a partition of the scope.

| State of A | The snapshot needs A | Wait |
|---|---|---|
| It has no timestamps: it waits for a participant, for a lock or for a further round | No. A can be given timestamps above `W` | A round trip to its coordinator, or none if the same leader coordinates it |
| Its timestamps are above `W` | No | The same |
| They are at or below `W` | **Yes, if it commits**, although promise 4 alone would not ask for it: the replica is exact | Its evaluation, its decision's log round and its finish. It drew them before the device's own commit, which takes the same steps |

**While the home shard alone decides, the wait for a silent coordinator cannot be removed.** Take two runs in which A's home shard falls silent after the prepare. In the first, it has logged A below `W`, and another participant has applied
A and served it to a device. In the second, it has logged nothing. The warehouse gets the same messages in both, and its exact snapshot at `W` differs. A lower `W` is no way out, because the device's own commit was
prepared behind A, and must exceed what the warehouse has served. Asking the other participants helps only in the first run.

A partition never waits if its own shard decides each attempt that writes it. An order that writes a warehouse and a key account cannot be decided by both.
[Other places for the decision](#a-decision-that-outlives-the-home-shard) do remove the wait.

## Options

| Option | Outcome |
|---|---|
| Lower the watermark below the attempt | Only for a sync without an upload, and only until the next commit in the warehouse is acknowledged |
| Date each proposal ahead | The device's own commit moves ahead as far, so `W` passes the same proposals |
| The participant raises the timestamp by itself | The coordinator can have logged it, and other shards can have served it |
| A further phase in which the participants accept the timestamp | A round trip for each sync. It shortens the doubt by the prepare, and does not end it |
| Decide on the warehouse's shard | Not built. The home shard would log locks and be in doubt itself, and the archive, the feed and the salvage all rely on its decisions |
| Give a rep's store its home on the warehouse's shard | The same effect by placement. In the storm below it saves a third of the commit messages, and changes little for the others' waits. 40 warehouses would put all coordination on 40 of 192 shards, and a store's home is fixed. Not built |
| **Push the attempt through its coordinator** | Chosen |
| **Draw timestamps only with a recent majority, and abort the rest when the term ends** | Chosen |

### The push

A participant whose read has waited 5 ms sends the read's timestamp to the coordinator. That advances its clock, and answers with the attempt's first timestamp, or else with a new one. The participant admits the reads below the answer.

Nothing is logged. An attempt commits only in its own term, and that leader's clock never goes back. A participant's next leader starts again from the logged token. The answer *aborted* admits no read before the abort is logged,
because a deposed participant also gets it for a commit that it has missed.

### A coordinator without a majority

A leader whose followers have died goes on for some hundred milliseconds. Each decision that it appends meanwhile stays in doubt until the majority returns, and blocks one warehouse. So an attempt with another participant now draws its timestamps
only if the log has had a round in the last 50 ms, or after a round of heartbeats that runs beside the prepare. When the term ends, the leader aborts the attempts without a decision, since nobody could be asked later.

## Results

A storm in the deterministic simulation: 12 nodes, 24 shards, and 2 to 6 ms for a round trip. 800 reps arrive in 6 s, which is the 17 syncs a second that each of Nordane's warehouses gets in the 60 s storm. Each writes two territories and one of 8 warehouses. The fault begins after 1 s.
The figures are of the *bystanders*, whose home, territories and warehouse are on no affected shard, in virtual time and over five seeds. The script was not kept; `ReadGateScriptTest` has its cases one by one.

| Fault | Build | p90 ms | p99 ms | Over 100 ms | Over 1 s |
|---|---|---|---|---|---|
| None | Before | 45 to 46 | 87 to 119 | 0.6 to 1.5% | 0 |
| | After | 45 to 46 | 90 to 113 | 0.6 to 1.2% | 0 |
| One node is paused for 250 of each 500 ms | Before | 60 to 112 | 193 to 240 | 7 to 11% | 0 |
| | After | 46 to 47 | 97 to 170 | 1.0 to 2.2% | 0 |
| Two nodes of a copyset are cut off | Before | Stalled | Stalled | 97 to 98% | 87 to 95% |
| | The push alone | Stalled | Stalled | 61 to 82% | 58 to 81% |
| | With the aborts | Stalled | Stalled | 54 to 82% | 51 to 81% |
| | With the check for a majority too | 67 to 71 | 345 to 513 | 5.5 to 6.5% | **0** |

The last 0 has some luck in it. A leader that is cut off between a prepare and its finish still blocks that warehouse, and none of the five runs had one.

Without a fault, the commit messages are unchanged, and the Raft messages of a sync rose from 23.7 to 24.3 in one run.

## Wrong guesses

- **A push at once.** It added 2.7 messages to a sync's 10.6, with no gain. Most were probably for the sync's own attempt, whose scan can overtake its finish.
- **The push would cure the failed copyset.** It removed the attempts that wait for the dead shards, but the leader that had lost its followers then blocked most of the warehouses within its last half second.
- **One push for each attempt.** A coordinator that then lost its term was noticed only by the poll, 250 to 500 ms later. The push is now repeated every 25 ms while reads wait.

## Waiting by key

The gate waited by partition, so one insert in doubt stopped each path through its directory, and one order in doubt the paths of a whole shard's live updates.
A read of a header or a name now waits for the locks that a write of it needs. `OutageStormTest` has seven reps who sync every 100 ms while one shard of five stalls for 12 s,
with an insert and an order in doubt. Three are bystanders. The figures are virtual time, sampled every 100 ms.

| Build | Seeds | Longest wait of a bystander | Notifications of its stream in the last 2 s |
|---|---|---|---|
| Before | 5 | The whole outage | 0 |
| After | 10 | Under 200 ms | 4 |

Beside a stalled disk, the longest wait of any rep was 3.5 to 4.2 s in 10 seeds. That is about the time until a slow disk's leaders move.

The test first passed on the old build as far as the syncs went. Its reps had subscribed to the warehouse alone, because a second `subscribe` replaces the first. Only the comparison above showed that.

| Option | Outcome |
|---|---|
| Hash the locks into read keys | Chosen. The gate and its admissions stay as they were, and a collision only adds a wait |
| The same for the header of an ensured node that is read by its ID | No lock names a node that is ensured below a new parent. So such a read waits for the partition if it finds no header |
| Narrow the wait of a scope with fields to its subtree | Not built. An unnamed insert locks nothing that names its parent, and the reps of a warehouse carry the very fields that are in doubt |

## Folds beside a commit in doubt

A fold stopped below the attempt, so the warehouse's tail grew until [its orders stopped](bugs/lock-in-doubt-stops-commuting-orders.md).

| Option | Outcome |
|---|---|
| Answer the orders from the rows alone | Not built. Any cold read needs the tail, and a new leader has no rows |
| Index the late record as a part of the tail | Not built. Versions hold absolute values, so it would recompute all later ones in the heap, across segments |
| Each replica drops the index when a late record arrives | Not built. It derives the whole history again, and races with a fold that was computed before the record |
| **The leader truncates the index, and then logs the finish** | Chosen. It is an ordinary update in the queue of compactions, so the log orders it after each fold and before the records |

A build whose folds passed every attempt, and which delayed a third of the finishes by 700 ms, passed 400 fresh seeds each of `FoldScenario` and of the full scenario, with 4,335 truncations.
`RandomTreeTest` passed 1,500 seeds that mix them with pruning.
A truncation in the middle of an erasure's rewrite [brought back a child](bugs/truncation-during-rewrite-revives-child.md), so it now drops no final segment.

## A decision that outlives the home shard

The argument above holds: its two runs differ only in the home shard's log, so no protocol can tell them apart while that log alone makes a commit. It does not show that the wait is needed.
These designs remove it. Neither is built or measured, so the reps of a warehouse with an order in doubt still get their verdicts and no download.

| Design | With the home shard down | Log rounds of a sync | What stands in the way |
|---|---|---|---|
| The most shared participant logs the decision, with the home shard's part. The home shard logs its locks in the first round, and applies its part like a participant | The warehouse aborts or finishes by itself. A dead warehouse leaves the rep's accounts in doubt, and most of their readers need that warehouse anyway | Three, as now | Verdicts would reach the home shard after later ones. The archive's closed timestamps, the feed's fence, resends, the salvage and erasure all take the home shard's entry for the commit. An order with two shared partitions protects one |
| The outcome is a register on three other shards (Paxos Commit), and each participant first logs its writes | Every participant finishes while two of the three answer | Five | The same, and two more rounds and three more shards in each sync |

The first is the one to build. It would also end the wait for a paused coordinator, since the warehouse could refuse a decision below a read that it has served.

## The five watermarks of the second run at full size

That run reported watermarks 5 to 26 ms below commits that were acknowledged over 200 ms before the sync began, by the clients' clocks. We found no cause in the server:

- A model's reading of the early confirmations, the covered shards and the restarts found no path that lets a watermark miss an acknowledged commit. The combined loads of prices are of the past, and do not touch the watermark.
- Five of the storms above passed the checker with node clocks that jump by up to 1 s each way.
- An acknowledgement waits for the date of its timestamp, so no script had made a scan object to an *acknowledged* commit. `SkewedWatermarkScriptTest` does, with timestamps up to 4 s ahead, near and distant. It passes, and fails if the objection is removed.
- A watermark after an upload is at least the time of its prepare. A real violation of that size thus needs a missed objection and also two nodes whose times differ by 200 ms. A client whose clock is 300 ms ahead needs neither, and 426 ms were measured.

The histories are gone, so this remains an inference.
