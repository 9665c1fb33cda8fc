# Full size, scaling, and a cost model

## Problem

Everything had been measured on one machine with a few gigabytes. Nordane has 300 GB, and the design
claims 400,000 devices, 3 TB and 100 nodes. [docs/performance.md](../docs/reference/performance.md) has the
results; this file has the method's decisions, the causes and the extrapolation.

## Checking a storm on 300 GB

The checker needs every commit that a device can see, in its heap, and 30,000 devices cannot carry
7.5 MB each in a simulator. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Import into a separate subtree beside the fleet's | The fleet's accounts would stay adjacent on disk, so "cold" would mean a few blocks for each territory |
| Start the checker from a snapshot of the imported tree | A second way to build the model, and 490 million nodes |
| Import below each account, under the depth that devices carry | Chosen. The archive is in the account's partition and was written after it. The 60 s storm caused about 86 disk reads for each sync, compaction included |

A storm needs new outboxes and a model that saw every commit, so each of the three storms has its own
root, and all three were prepared at once.

## The first campaign, at `7f6a912`

It missed every goal but the import: a p99 of 3.2 s in 600 s (with machines lost unplanned) and of 16.7 s in 60 s,
5.24 s through a power cut, 45% of linear, and 160 ms to 2.0 s while doubling.

| Finding | Evidence | State |
|---|---|---|
| Listing children on other shards took two sequential calls each | An audit of 28,800 territories on 48 servers took 354 s | Fixed by reading ahead: 83 and 122 s |
| A page of that listing then outlasted the client's 3 s timeout on a loaded cluster | Four importers made no progress for over 4 minutes, with 15 s of CPU in the one inspected | Fixed: a page ends after 1 s, and the importer looks such children up by path |
| The price list's leader serves every download | In the 60 s storm it used 2.6 of 3 cores at 401 syncs/s. Verdicts kept a p99 of 573 ms, while downloads queued for its two bulk threads | Fixed by [shared pages](shared-pages.md) |
| First syncs walk the price list again after each repricing | 35% of that node's samples in 25 s of the 600 s storm, for 0.3% of the syncs | `ad1a50b` shares more of those pages; not measured at this size |
| A device waits 3 s for a silent node | With 2 to 3 of 96 servers gone, 2.6% of the syncs took a second request, which is the p99 | Fixed below |
| New nodes lead before their code is compiled | While the cluster doubled, they used 2.7 to 3.1 of 4 cores and the old ones 1.1 to 1.8. The JIT compiler as the cause is inferred, not profiled | Fixed by the [warm-up](jvm-warm-up.md), and below |

Wrong guesses:

- The price list was expected to limit the saturated rate on 48 servers. It did not at 530 syncs/s
  without first syncs and repricing: five servers were above 90%, not one. In the profiles of three
  of the busiest at `ee534e5`, scans were 6% and the JIT compiler 32 to 38%.
- Evaluation was expected to limit the import. In 15 s on the busiest server, compaction was 62% of the
  samples and evaluation 4%. The servers were 47% busy on average, because importers stalled.

## The second campaign

Many changes lie between the two, and the machines differ. So no gain below was measured by itself, and the
evidence is what the table says.

| Cause | Evidence | Change |
|---|---|---|
| Every call older than 50 ms asked three replicas who leads, every 50 ms | From the code. Under saturation nearly every call is that old, and with many shards few share a query | Ask only if the node or the shard has been silent for 1 s |
| A keep-alive byte each second on up to four connections for each peer | From the code: up to 380 a second on each of 96 nodes | Within 2 s of a message, otherwise every 10 s. None at all was rejected: the first reply to a rebooted peer would be lost in the dead connection |
| A lost node cost a device 0.5 s, and a paused one 3 s | The first campaign | `ConnectionRace` probes the next node after two round trips. Sending the request twice was rejected, because it doubles the work of an overloaded cluster. From 5 s after the power cut until the restart, the slowest sync took 300 ms |
| Equal numbers of leaders are not equal load | Median server 72% busy, the busiest saturated | `LoadBalancer`. It made 208 transfers in three runs on 48 servers, and the median stayed at 72 to 76%, against 84% for the busiest: **no gain is shown**. It also made about 200 in the first 5 minutes of the import, and none in the storms on 96 servers |
| A node that warms up became a voter, at times two in one shard | A rehearsal of the doubling with 1.2 GB: p99 of 279 ms in the first 15 s, against 134 to 149 | It gets replicas for balance only afterwards. The p99 during the warm-up was then 134 against 131 |
| The simulator applied the price list for every device, because a patch between shared pages defeated its cache | 48 servers reached 406 syncs/s at 44% CPU, with 69 ms of client CPU for each sync | It applies patches last: about 25 ms, and 1,000 syncs/s |
| One of 24 importers stood at its first row for 4 minutes | Its log. Inferred: the first page of `territories` ended before a child, so it listed all 30,000 | Such a page selects the lookup by path. The other 23 finished in 13.2 minutes |

Wrong guesses and lost runs:

- Twelve syncs in progress for each server were taken for saturation. Servers were 73 to 81% busy with them.
- Three or four runs were expected to finish the JIT compilation. Without the warm-up, 3 servers gave 66, 77, 93 and 109
  syncs/s, and the compiler had 27% of a profile around the second run. The first campaign's ratios mostly compared compilers.
- ZGC fills whatever heap it is given. Device processes that shared a machine were killed for memory, which
  cost two runs on 12 servers, four on 48, and a first doubling. None of those has a figure.
- The 6,020 syncs before the full-size storms had a p99 of 4.4 s. Their single device process was up to 1 s
  late in the last 6 s, while the servers were idle and logged nothing. The cause was not found.

Not built:

| Option | Why not |
|---|---|
| Devices prefer their home shard's leader | By the count of calls it saves about 4 of 90 messages, at every size, and needs a stored hint in both SDKs |
| One connection for both directions of a pair | Replies would carry the ACKs, an estimated third of the packets between nodes. It is the next step for scaling, but changes the transport and the one-way cuts of the fault tests |
| Draining a shard before a leadership transfer | At 50 syncs/s, few transfers meet an undecided attempt. The 15 s with six transfers had a p99 of 349 ms, so it would help there |
| A rep's territories `near` each other | It would make the workload lighter |

## Why scaling is not linear

| Servers | `ee534e5`, 2 shards a server | `7f6a912`, 1 shard | `517689f`, 4 shards: all runs in order |
|---|---|---|---|
| 3 | 51, 62, 70 | 54, 74, 79 | 105, 107, 110, 121, 123, 113, 118; and 127, 137, 115, 113, 133, 126, 99 |
| 12 | 117, 157, 157 | 107, 160, 204 | Two lost, 347, 373, 402, 422, 291 |
| 48 | 372 | 466, 534 | Four lost, 993, 981, 1,083 |

From 3 to 48 servers, a sync's CPU grows from 40 to 69 ms, which alone allows 58% of linear. Its packets grow from 39
to 113 with nearly the same bytes (171 to 202 KB), and the CPU outside the nodes from 10 to 25 ms. On 3 servers a third
of the calls are local, all shards share two peers, and 78% of the uploads write to three shards, against 99%.
The compiler still had 13% of the nodes' samples on 48 servers, whose earlier runs were lost.

The rest is idle time: the median server is 74% busy instead of 78%. No server was above 85%, besides its stolen time. The
busiest by packets sent 9,251 a second, 3.9 times the median, so the shared partitions below are close to limiting.

## The third campaign

It measured the data path of release 0.2.0. The sections above describe that of 0.1.0.

| Finding | Evidence | State |
|---|---|---|
| With a zone down, a sync waited 19 s | The zone's eight nodes were adjacent in the URL list, and the SDKs tried them in order | The SDKs skip about a third of the list. On 12 servers the p99 was then 151 ms against 72; not run again on 24 |
| Downloads starved behind commits in the bulk pool | One fleet on 12 servers fell from 200 to 20 syncs/s for 16 s | Fixed |
| CPU saturation was taken for a slow disk | 21 leadership transfers under saturation | Fixed |
| One saturated run of 0.1.0 fell from 450 to 150 syncs/s | Not reproduced. Low stock was not confirmed as its cause; the two rows above are candidates | Unexplained |
| A soak slowed down with the old stored format | 515 to 357 syncs/s in 15 minutes. RocksDB's seeks grew from 14% to 19 to 24% of the CPU as sorted runs accumulated, and compaction from 0 to 7% | See the next two rows |
| Unpaced pruning of the new format | 331 to 181 syncs/s in 11 minutes on servers of 2 cores, with 41% of the CPU in `Pruner` | Paced: 4 to 8% |
| A soak still slows down | From minute 4 to 12, seeks outside pruning grew from 2% to 28% of one node's samples, nine tenths of them in `LogContent.read` and `readRecords` | Open. Inferred: the logs outgrow their cache, and each reload seeks in every sorted run |
| The audit of ten fleets on 48 servers had not ended after 5 minutes | The clients' logs; the one client inspected was idle. Slow listing and a hang were not told apart | Open, so that run has no verdict |

Lost runs: a client machine failed, which cost the check of the warm-up fleet and the first zone fleet. The kernel
killed the device process of a first 600 s storm on three servers for memory.

From 3 to 48 servers, a sync's CPU now grows from 17 to 28 ms, which alone allows 60% of linear, and its packets from 23
to 50. The mean server falls from 82% to 67% busy, which explains the rest of the 49%. That run's mean includes its
ramp and tail; its plateau was about 56%.

## Cost model: 400,000 devices, 3 TB, 100 nodes

Assumed: nodes of 8 cores, three replicas, and Nordane's shape, so 300,000 devices sync in ten
minutes. That is 500 syncs/s, the rate of the 60 s storm. The unit costs are from the third campaign, and include
the tunnel. The products are arithmetic.

| Resource | Unit cost | Demand | Share of the supply |
|---|---|---|---|
| CPU of all nodes | 28 ms for each sync warm on 48 servers; 56 ms with 200 GB on 24 | 14 to 28 cores | 2 to 4% |
| Disk reads | 6 to 14 for each sync with 200 GB; 107 to 194 without a page cache | 30 to 970/s on each node | Small for an SSD |
| Disk space | 2.4 bytes for each byte of CSV, until pruning | 72 GB on each node | |
| Shards | A split at 8 GiB | 300 to 600; 9 to 18 replicas on each node | Of 4,095 |
| Packets | 50 to 63 for each sync | About 300/s on each node | Small |
| A warehouse's stock; a key account | Bounded by their 1,000 and 500 reps | 2 and 1 syncs/s each | Small |
| **CPU of the busiest node** | 1.1 ms for each sync above the mean node, on 24 servers | 0.6 cores, and 0.3 as any node | **11% of one node** |
| Import | About 170 busy core-seconds for each GB | 140 core-hours | About an hour, at the measured rate for each server |
| Replacing a node | 14 to 18 MB/s for each replica, in the first campaign | 8 GiB replicas in parallel | About 10 minutes after the timeout |

**The first bottleneck is probably still the leaders of the partitions that every device reads.** In the second
campaign the four busiest servers were exactly those leaders; the third did not identify its busiest. More nodes do
not divide this term. It saturates 8 cores at about 4,700 syncs/s, or sooner if the node's peer event loop fills first,
which was not measured. The run with 300,000 devices had ten roots, so it does not test this limit.

Second are the costs that grow with the shards and peers. At 50 syncs/s on 24 servers, a sync took 157 ms and 188 packets,
three times its share at 500, so most of that is a fixed cost. No run had more than 192 shards.

## Cost model: 1 million devices, 3 TB, 100 nodes

This replaces the unit costs above with those of [the run at full size](where-the-time-goes.md). Its storms at 50 and 667 syncs/s give a fixed and a marginal cost. Assumed: nodes of 8 cores,
400 shards, and all devices within 600 s, which is 1,667 syncs/s. The products are arithmetic.

| Resource | Unit cost | Demand | Share of the supply |
|---|---|---|---|
| CPU of the nodes | 0.13 cores for each node, and 27 ms for each sync | 58 cores | 7% |
| Packets | 400 a second for each node, and 62 for each sync | 1,430 a second on each node | Small |
| Disk reads | 16 to 27 for each sync | 270 to 450 a second on each node | Small |
| Disk space | 0.53 bytes on each replica for each CSV byte | 48 GB on each node | |
| Scans of the root's and the price list's shards | One each for each sync | 1,667 a second on two nodes | 60% of the 2,786 syncs/s at which such a node of 4 cores limited a storm |
| A warehouse | 1,000 reps | 1.7 syncs/s, as in the measured storm of 600 s | |
| **One feed consumer** | 53 events for each sync; 4,600 events a second | 88,000 events a second | **19 times the supply**: it would catch up after 3 hours |
| The archive's store | Two objects a second for each shard; a base of 0.71 bytes for each CSV byte | 800 writes a second; 2.1 TB a day | 13 minutes for a base at the measured 26 MB/s of a server, if the store takes 2.6 GB/s |
| Import | 159 s of the importers' CPU and 57 s of the nodes' for each GB | 133 and 48 core-hours | 20 minutes with 400 cores of importers |

**The first bottleneck is the feed**, whose pages one consumer reads one after the other. Second is the tail: a sync's p99 follows the slowest of the machines that it and its warehouse touch,
and more machines have a slower slowest one. CPU, disks and links are far from limiting.
