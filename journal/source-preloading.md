# Prices that are cached before the morning

## Problem

With [400,000 devices on 100 nodes](one-large-fleet.md#400000-devices), the p99 was 24 s, and 133 ms from second 45 on. The rules compare each order line with its price, and every node loaded the prices
inside its first uploads. The pages had since been compressed and paced, which nobody had measured. Reading the code showed that this could not be enough.

| Finding | Consequence at that size, by arithmetic |
|---|---|
| The leader read 20 pages a second, and any write to the price list discarded them all | 391 pages take 20 s, and the office writes every 10 s. So most of the 27,000 prices a second that the uploads name were read one at a time |
| A node's first miss after a repricing also read the history of every changed price | 100 nodes times 5,000 prices, on one leader, at 8 a.m. That also hits a cluster that was warm the day before |
| One new product, or over 1 MB of changes, emptied the cache of every node | The same stall as after a start, although the devices' bases are older than that change |
| All of these loads ran in the leader's bulk pool, in arrival order | Each download that needed a thread there waited for up to 100 of them |

## Options

Only the last was built. The others were rejected for the reasons given, without a measurement.

| Option | Judgment |
|---|---|
| No cache, and a table of all prices on the leader | A call to one leader in each sync, which [other work](hot-leaders.md) removes from the downloads. A new leader would lack the table |
| The price list's followers answer too | It divides the load by 3, and a follower does not know which timestamps are final |
| The server signs the prices that a device downloads | No cache at all, but it changes both SDKs and every stored outbox |
| **Each node preloads in the background, and a miss reads only its own fields** | The loads move to the night or the warm-up. Any node that becomes a leader already has its prices |

[The architecture](../docs/internals/architecture.md#sources-of-copies) describes it. Three decisions were not obvious.

- **A change bounds an entry instead of evicting it.** The morning's bases are from before the night's repricing, so the old entry is the one that they need.
- **The leader keeps a page unless a node in its range has changed.** With the former rule, 100 nodes at different pages would each have had it read again after every write.
- **A poll does not follow the time.** A read at the current time logs a ceiling, so 100 idle nodes would keep the shard's log busy. A first draft read at the shard's last commit instead. That can be
  below what an upload's load has already learned, and every page would then have arrived bounded. It now reads at the higher of the two.

## Results

`ColdSourcesScriptTest` with `-Dnomadtree.nodes=24 -Dnomadtree.products=30000` counts what the first 48 uploads of a morning ask the price list's leader, after 5% of the prices have changed. Each has 40 lines.

| | Calls | Prices that they name | Bytes of the answers |
|---|---|---|---|
| Before | 46 | 1,833 | 252,784 |
| After | 0 | 0 | 0 |

On real processes, the `fleet` run of [bench/scale](../bench/scale/README.md) had 12 nodes with two cores each on one idle machine of 32, TLS, rules, no archive, and a warm-up of 70 s. 6,000 devices with 4 accounts for each
territory and deferred replies arrived in 20 s, 30 s after the night's work. **Each row is one run**, and the first machine's host was more contended, so the times prove no gain. Both passed the check.

| Commit | Inspection calls: prices, token endings and others | Calls of the busiest node over the mean | p50; p99 in ms of the first second | Of the second | Of seconds 5 to 10 | Of all |
|---|---|---|---|---|---|---|
| `22402171`, before | 6,489, with 93% of their time on the price list's shard | 3.29 | 54; 151 | 47; 121 | 27; 56 | 28; 96 |
| `e35b95f3`, after | 540 | 2.53 | 34; 103 | 31; 76 | 23; 43 | 24; 70 |

Before, about every sync of the whole storm called the price list's leader. **At this size that leader keeps up, so the stall of 100 nodes did not show, and its removal is an inference.** No other stage stands out in the first second.
The largest part of the slowest 1% is now the connection, with 41 of 89 ms, and the JIT compiler has 36% of the nodes' samples.

2,000 seeds of `RuleScriptTest.copiesAreJudgedAtTheirPinWhilePricesChangeAndNodesFail` passed. They have four products, so only the scripts cover several pages. Each of these changes fails a script: a page that is
never read again, no reset after the delete of an ancestor, and a reset after the delete of a product.

## What remains

- An erasure still empties the cache of every node. So does a restart of all nodes, where the warm-up covers the preload unless the devices are already waiting. Until the preload has ended, the leader reads each missed price for each node.
- A repricing during the storm makes each node load the new prices that its uploads name, until the next preload.
- A price list below a wildcard, such as one for each region, is preloaded only after a node has missed 256 of its prices.
