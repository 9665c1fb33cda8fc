# The calls to the root and the price list

## Problem

Each usual sync sends one scan to the root's leader and one to the price list's. With `regional` placement on 24 servers those are 2 of 5.3 calls, so the busiest node served 6.19 times the
mean number of calls. The goal was 1.5 times, and no such call. **It is missed: both calls remain.** [Earlier options](territory-downloads.md#the-calls-to-the-root-and-the-price-list) had failed on clocks or on dead shards.

[Leases on those partitions](partition-leases.md) have since removed both calls, with a form of the marks that this entry rejects.

## What the calls cost

In [that run](earlier-figures.md#scaling-out), the busiest node used 1.37 times the mean CPU at 2,424 syncs/s and 14.2 ms for each. If all of that excess is due to these calls, a
sync costs the node 0.22 ms. That is an upper bound: with `spread` placement the calls were 2.58 times the mean, and the CPU still 1.24 times.

By arithmetic, 400,000 devices in ten minutes then take 0.15 cores of that node, and a node with four cores and no other work serves 18,000 syncs/s.

## What any exact design needs

Take a sync S, and a repricing R that is acknowledged before S begins. If R waits for no node that S hears from after its start, then S gets the same messages as in a run
without R, whose clocks read the same. So S misses R, against promise 4. One of these must hold:

1. S hears from a node that R has waited for.
2. R waits for a time that the clocks of S's nodes are trusted to measure.

A lease on monotonic time is the second kind. It fails if a holder is cut off while its clock stands still, as in a suspended virtual machine. No promise may depend on that.

If S hears only from the majority that commits its upload, then R must wait for every shard's majority. A repricing would stop with any dead shard, against the guarantee that a
device syncs while a shard outside its scope is down. So **a usual sync needs one call beyond its commit**. That call need not go to a hot leader.

## Options

| Option | Outcome |
|---|---|
| Invalidation of all nodes, bounded by a lease on monotonic time | Not exact, as above |
| The syncs of a node share one scan or confirmation | Exact, but only syncs that are in progress together can share. In the target a node has 6.7 syncs/s, so a call would have to wait about 1.4 s for ten of them, against a p99 of 250 ms |
| A tree of relays that combine calls | The same: within 1.5 times the mean, a relay gets about 20 further calls a second, and would wait as long for a batch |
| Reads from a majority of the five replicas | Each replica gets 0.6 of the calls, and a sync makes three times as many |
| R marks all shards but one copyset's, and S asks its home shard and one in another copyset | Exact without clocks, even, and available while one copyset is down. Not built; see below |
| **The confirmation travels during the commit** | Built for distant replicas. It shortens the wait, and removes no call |

### Marks on a quorum of shards

It would meet the goal for the calls, at these costs:

- Each change of a price becomes a commit on up to 1,000 shards, with a new kind of participant that may be skipped. Splits and restores must carry the marks.
- Two dead copysets anywhere would stop all repricing, which today needs only the list's own shard.
- A mark says only that the list is unchanged. The changes since a device's watermark must still come from a cache on each node, or from the leader. With 6.7 syncs/s on a node, six
  watermarks and a new price every 10 s, 9% of the syncs miss. That is 60 calls a second, on top of a mean of 36. So the nodes would have to replicate the list's changes too.

That is a second replication protocol in the path of promise 4, for at most 0.15 cores on two nodes of a hundred. It becomes worthwhile at about ten times the target's rate.

## Confirmations during the commit

A scan of a shard outside the commit was sent after the decision, and its leader then confirmed its term, and often logged a ceiling. Between regions that was the last step of a sync.

The node now sends such a shard an empty scan when the upload starts. The real scan skips the confirmation, and counts if both name the same term. That leader was confirmed after the sync began,
so it has every commit that was acknowledged before. Otherwise the scan is repeated. This doubles the calls to that shard, so it is used only where the leader reports a log round of 15 ms or more.

Medians of 201 syncs in the simulation, with 80 ms between the nodes and the price list outside the commit:

| | Before | After |
|---|---|---|
| Alone | 361 ms | 259 ms |
| Beside 12 devices that sell the same product | 341 ms | 295 ms |

**Wrong guess:** a probe would do. It gave 339 ms for the first row, because the scan still waited for its ceiling to be logged. A shared probe is worse: it can first wait for the one in flight.

## Batches for a slow leader

In a saturated run on 48 servers, the root's shard had 64% of all time in scans, about 430 ms for each, and the price list's 14%. The scans were 5% of that leader's CPU samples, and none of the root's checks had read the tree.
So answering them from a cache on each node would gain nothing while the call remains. Its machine had an ordinary share of the commits, and two packets for every sync of the cluster on top.

| Option | Outcome |
|---|---|
| Leases on the top directories replace the root's call, and a change of one commits on all shards | Exact, but not built. Each delete or rename below the root would wait for any dead shard, and the price list's leader gets as many calls |
| Leases on the prices, and one shared probe during the uploads | Each repricing would wait for a lease. At 50 syncs/s on a node it saves only half of the calls |
| **A node has two messages of identical scans in flight, and the further scans share the next** | Built. Each scan keeps its own watermarks and answer, so the argument for promise 4 is unchanged |

With a round trip of L, a node sends at most 2 / L messages a second: 5 instead of 50 at the 430 ms above. At 14 syncs/s and 10 ms, about one sync in a hundred waits for a message.
In `SyncMessageScriptTest`, 20 concurrent syncs send 3 messages to a slow leader instead of 20. **The gain in throughput was not measured.**
