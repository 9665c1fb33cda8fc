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

**The wait for a silent coordinator cannot be removed.** Take two runs in which A's home shard falls silent after the prepare. In the first, it has logged A below `W`, and another participant has applied
A and served it to a device. In the second, it has logged nothing. The warehouse gets the same messages in both, and its exact snapshot at `W` differs. A lower `W` is no way out, because the device's own commit was
prepared behind A, and must exceed what the warehouse has served. Asking the other participants helps only in the first run.

A partition never waits only if its own shard decides each attempt that writes it. An order that writes a warehouse and a key account cannot be decided by both.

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

## The five watermarks of the second run at full size

That run reported watermarks 5 to 26 ms below commits that were acknowledged over 200 ms before the sync began, by the clients' clocks. We found no cause in the server:

- A model's reading of the early confirmations, the covered shards and the restarts found no path that lets a watermark miss an acknowledged commit. The combined loads of prices are of the past, and do not touch the watermark.
- Five of the storms above passed the checker with node clocks that jump by up to 1 s each way.
- An acknowledgement waits for the date of its timestamp, so no script had made a scan object to an *acknowledged* commit. `SkewedWatermarkScriptTest` does, with timestamps up to 4 s ahead, near and distant. It passes, and fails if the objection is removed.
- A watermark after an upload is at least the time of its prepare. A real violation of that size thus needs a missed objection and also two nodes whose times differ by 200 ms. A client whose clock is 300 ms ahead needs neither, and 426 ms were measured.

The histories are gone, so this remains an inference.
