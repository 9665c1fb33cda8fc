# Where the time goes

[A later entry](three-runs-at-full-size.md) has the tables after the leases on shared partitions.

## Questions for separate machines

The main job had never run at full size, because no one machine here holds three replicas of 300 GB.

1. How long do the import, a cold start, the storms, a base backup and a restore take, and how far is each from the hardware's limit?
2. Do the machines compute, send, read their disks or wait, and for what? Which are last, and why?
3. Does a cluster of 48 nodes serve at all? On one busy machine it had completed no sync.
4. For the release: do the changes to downloads and new leaders shorten the three storms, on the fewest servers that hold the data, and do the check and the audit pass? Do a backup and a restore still take under 15 minutes?

## The release's run

Commit `c0070489` ran once on 30 servers of 4 cores with 120 shards, whose disks have 24 GB. The data, the devices and the machines' kind are those of [the earlier run](#the-earlier-run), as are the limits.
The archive was on from the start, the feed consumer asked for 10,000 events, and the storms had [a smaller young generation](jvm-warm-up.md#pauses-below-saturation). Build, size and machines all differ, so **no single change has a measured gain here**.

| Phase | Took | Limit | 50%, 90% and the last finished after | A sync: p50; p99 | Nodes; other CPU; disk; stolen; idle | The idle time waits for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 529 s | 72 s over 30 links | Importers: 487, 525, 529 s | | 31; 17; 2; 2; 48% | The 16 importers, whose cores were 85% busy | Equal shares took 404 to 529 s |
| 30,000 in 600 s | 600 s | 20 ms for a sync | Syncs: 301, 540, 600 s | 41; 294 ms | 4; 4; 0; 2; 91% | Arrivals and round trips | One slow machine served 161 of the slowest 300. It sent the median bytes, but each kind of its threads, the compiler included, took 4 to 6 times as long as another server's, and its host took 18% |
| 40,000 in 60 s | 60 s | The same | Syncs: 30, 54, 60 s | 82; 346 ms | 17; 11; 2; 7; 64% | The price list's leader, which had 54% of all time in scans | That server and one other lost about half of their time to their hosts |
| The same, with a zone cut off after 31 s | 60 s | 0.7 s more for a third of the shards | Syncs: 30, 54, 60 s | 51; 311 ms | 17; 11; 2; 3; 68% | Round trips, and the elections | The fault: 252 of the slowest 400 arrived in its second. The slowest took 988 ms |
| Base backup, on 48 other servers | 323 s | 140 s: 212 GB over the links of 11 stores | Not known | | | | |
| Restore of that base alone | 318 s | The same | Not known | | | | |

| Part of a sync: the mean of all, and of the slowest 1%, in ms | 600 s | 60 s | Zone |
|---|---|---|---|
| Connecting, TLS and the transfer | 17; 79 | 17; 51 | 23; not valid |
| Forwarding, the coordinator's queue, planning | 1; 25 | 1; 8 | 3; not valid |
| Prepare | 11; 120 | 18; 177 | 14; 180 |
| Evaluate | 2; 25 | 2; 8 | 2; 5 |
| Log the decision | 5; 40 | 7; 26 | 6; 15 |
| Finish | 10; 77 | 16; 50 | 12; 38 |
| Download, after the finish | 7; 84 | 40; 139 | 13; 174 |
| The whole wait | 53; 450 | 102; 460 | 72; 466 |
| Nodes' CPU for each sync, in ms; messages; packets | 95; 150; 233 | 30; 56; 72 | 29; 97; 73 |

The two cells that are not valid came out negative, probably because a repeated request counts its stages twice. The check and the final audit **passed**: 0 violations in 6,207,329 commits, 34,881 refusals and 161,732 replicas.

**The loss of a zone now meets its target, and the other two storms miss theirs.** The median of the first is twice its limit, and the zone's slowest sync within twice its own. What stands in the way of the p99 is the slowest machine:
a sync scans about seven shards, so by that count one slow server of 30 is in a fifth of the syncs. The balancer moves leaders only off a node whose cores are 90% busy, and these were not. Moving them off a node that *answers* slowly is the next step.

At 50 syncs/s each node sent 390 packets a second, against 460 in the earlier run, so most of the fall from 440 packets a sync to 233 is due to the fewer servers. Those counts include the S3 gateways' traffic.

The recordings of the backup and the restore were lost. After the restore the stores' disks filled, probably with the restored cluster's first base, and the summary timed out. One restored node wrote no recording, and we did not find out why.

## The earlier run

2 million accounts with 300.4 GB of CSV, 40,000 devices, TLS, rules, an archive in SeaweedFS on 15 machines, and a feed consumer. The 48 servers had 4 cores, 16 GiB,
a heap of 6 GiB and 192 shards, in three zones. Twelve clients had 8 cores each. The build was `ccbbe15e` with the changes of this entry, and each row is one run.
[bench/scale](../bench/scale/README.md#where-the-time-goes) has the steps and the script that prints these figures.

The size was chosen for 0.84 stored bytes for each CSV byte. The build stored 0.53, so 24 to 30 such servers would have held the data.

The machines are virtual. Between two idle ones we measured a round trip of 2.0 ms and 138 MB/s in one stream, through a tunnel that uses their own cores. A disk wrote and read about 3 GB/s,
and took 0.1 ms for an fsync. **Their hosts took 8 to 13% of the servers' CPU time on average, and up to 49% of one server's during a storm.**

### Its table

The shares are of the servers' cores up to the 90%. *Compute*, *send* and *disk* divide the nodes' CPU by its profile. *Send* also has all CPU outside the nodes, which is the tunnel, the S3 gateway and
the recording, and *disk* the wait for I/O. *Stolen* is what the hosts took. The kernel's counts add up to 100 to 102%.

| Phase | Took | Limit, and how we counted it | 50%, 90% and the last finished after | A sync: p50; p99 | Compute; send; disk; stolen; idle | The idle time waits for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 635 s | 45 s: three copies of 100 GB of compressed text over 48 links of 138 MB/s | Importers: 547, 602, 635 s | | 11; 10; 3; 12; 65% | The importers, whose cores were 81% busy | Slower processors: equal shares took 3,383 to 4,731 s of CPU, and the last had the most |
| Base backup, from a restart | 322 s | 111 s: 214 GB over the links of 14 stores | Servers: 246, 266, 320 s | | 15; 12; 2; 11; 62% | The restart (30 s), a walk from shard to shard (35 s), and then the store | The last is the root's leader, which lists 201,284 pages twice. Of the four before it, three lost 3 to 4 times the median to their hosts |
| Cold start with warm-up | 141 s | About 2 s: a JVM's start and an election | Servers: 94, 125, 139 s | | 49; 2; 2; 12; 36% | Nodes that have finished wait for the others | Slower machines: the last four needed up to 1.4 times the median CPU, and lost 2 to 4 times as much to their hosts |
| 30,000 in 600 s | 600 s | 20 ms for a sync: 8 round trips and 4 ms of work | Syncs: 301, 540, 600 s | 66; 208 ms | 3; 6; 1; 8; 84% | Arrivals, and [round trips](#inside-a-sync) | No stage stands out: each takes 2 to 6 times its mean. The first 5 s have a fifth of the slowest 1% |
| 40,000 in 60 s | 60 s | The same | Syncs: 30, 54, 60 s | 74; 659 ms | 9; 11; 3; 13; 65% | The same | Waiting for others: scans of a warehouse behind other reps' commits. The server that lost 49% had 14% of the slowest 1% |
| The same, with a zone cut off after 30.5 s | 63 s | 0.7 s more for a third of the shards: the measured election | Syncs: 30, 55, 63 s | 174; 14,668 ms | 13 in the nodes; 8; 3; 12; 64% | Scans at new leaders | A fault: four warehouses' new leaders served scans in 5 s on average, with two cores waiting for the disk |
| 40,000 at once | No result | 2.1 s: 10.1 ms of CPU each, as on three nodes | Syncs: about 14 s, 30 s, never | On the servers: a mean of 603 ms | 19 in the nodes; 10; 2; 17; 52% | Downloads, and then the simulator | The device processes ran out of heap. Until then, the servers completed 3,600 to 3,800 syncs a second |
| Restore of the base and of the storms' log | 786 s | 111 s: 214 GB once over the stores' links | The base was loaded after 457, 480, 576 s, and the log on all at the end | | 9; 12; 3; 13; 65% | The check of the base (165 s) and of the log (80 s), the last copyset (95 s), and the log's replay by one command (200 s) | A slower machine: one server of the last copyset lost 52% to its host |

**No phase is within twice its limit, and no storm meets its target** of 100, 250 and 500 ms. The servers were never busy, so more or faster cores would change little.

The checker found 0 violations in the recorded history of all four storms: 8,412,746 commits, 48,368 refusals and 165,229 replicas. The simulator had died by then, so **the final audit of the tree and the inbox did not run**.
After the restore, the exports of three territories equaled the source's. The import of the second run below wrote to the same store meanwhile. The one restored node that we measured took 18 GB, twice as much as before,
because a backup has both copies of an imported text.

### Inside a sync

Each node records the wall-clock time of its stages, and the script joins them with the devices' waits. The cells are the mean of all syncs and of the slowest 1%, in ms.

| Part | Round trips | 600 s | 60 s | Zone |
|---|---|---|---|---|
| Connecting, TLS and the transfer | 3 | 21; 52 | 22; 56 | 55; 335 |
| Forwarding, the coordinator's queue, planning | | 1; 7 | 2; 17 | 28; 112 |
| Prepare | 2 | 19; 95 | 21; 106 | 79; 267 |
| Evaluate | | 2; 16 | 2; 8 | 2; 3 |
| Log the decision | 1 | 7; 20 | 8; 45 | 20; 33 |
| Finish | 2 | 15; 45 | 19; 73 | 43; 104 |
| Download, after the finish | | 9; 53 | 37; 617 | 884; 17,889 |
| The whole wait | 8 | 75; 288 | 111; 922 | 1,113; 18,746 |
| Nodes' CPU for each sync, in ms; packets; disk reads | | 152; 440; 27 | 36; 90; 16 | 38; 97; 20 |

### A second run, with 60 GB

Build `556ca196` ran on 48 other servers of that kind, with the same accounts and 60 GB of CSV. The archive was on during the import, and the nodes were not restarted. Data, build and machines all
differ from the first run, so **no difference is a measured gain or loss**. The limits are those above.

| Phase | Took | 50%, 90% and the last sync finished after | A sync: p50; p99 | Nodes; other CPU; disk; stolen; idle | Why the last were last |
|---|---|---|---|---|---|
| 40,000 in 60 s | 60 s | 30, 54, 60 s | 109; 1,696 ms | 14; 9; 2; 17; 59% | The cold start: all of the slowest 1% arrived in the first 4 s. From 5 s on the p99 was 619 ms. Two servers lost about 60% to their hosts |
| The same, with a zone cut off | 60 s | 30, 54, 60 s | 129; 2,316 ms | 13; 10; 2; 16; 61% | The fault: all of the slowest 1% arrived within 3 s of it. From 34 s on, the p99 was 529 to 730 ms |
| 40,000 at once | 18.4 s, or 2,786 syncs/s between the quartiles | 10, 16, 18 s | 9.5; 16.6 s | 29; 14; 2; 14; 41% | They queued before their sync began, 94% of them at two servers. The price list's leader had 62% of all time in scans, and twice the median CPU |

At once, a sync took 24 ms of the nodes' CPU and 67 packets. We infer that the scans of that leader limit the rate, because they hold the admitted syncs of all nodes while 41% of the cores are idle. The feed consumer read the first storm in 350 s.

**This run failed its check, with 5 violations of promise 4 in 6,755,211 commits.** In each, a watermark was 5 to 26 ms below a commit that another machine had seen acknowledged "before the sync began".
The checker orders events of two machines that are over 200 ms apart by their clocks. Directly afterwards, the clients' clocks differed by up to 426 ms, after two hours without NTP. All five syncs were of
process 0, which probably ran on the machine with the fastest clock. So the clocks can explain all five, but **that is unconfirmed**: the histories were not kept, and cannot be checked again with a larger
`--clock-uncertainty-millis`. The simulator should measure the clocks instead of assuming them. No other promise was violated, the audit of the tree and the inbox passed, and the two storms whose consumer we had stopped lack feed events.

### Measuring the clocks

The false violation is easy to produce on one machine. Two device processes ran 400 syncs in 15 s, of which 100 shared a key account, and `faketime` set one wall clock 426 ms ahead.
The former checker reported 20 violations of promise 4, with the same message as above, and the present one 0 (one run each). Without the key account it reported none, because processes share little else.
That shows the mechanism, and still does not prove that the five had this cause.

| Option | Judgment |
|---|---|
| A larger assumed bound | Any bound can be wrong, and hides every stale read within it |
| Measure each offset, and interpolate | As precise as half a round trip, but it assumes a bound on the drift, which a paused virtual machine breaks |
| **Bracket each event between two readings of the coordinator's clock** | Chosen. It rests only on a message arriving after it was sent. The readings were 5 ms apart on average, so the blind interval fell from 200 ms to about 15 |

A process's events within one interval are concurrent too. Giving them their exact order would need a partial order in each check, instead of one number for each event.

## What stood in the way of the earlier run

| Obstacle | Measurement |
|---|---|
| A round trip between loaded virtual machines takes over twice that between idle ones, and a sync waits for the slowest of several | A log round has a median of 4.6 ms and a p99 of 30 ms, of which the fsync is 0.45 and 9 ms. Eight round trips are 62 of the 75 ms |
| **A download waits for the commits of all reps of its warehouse**, so one slow coordinator stalls 1,000 devices | In the 60 s storm, the warehouses' shards had most scans of over 150 ms, mostly on lightly loaded leaders. The price list's had a p99 of 13 ms. That they wait at the read gate was inferred, and [later confirmed](read-gate.md) |
| A new leader's store is cold | After the cut, uploads took 0.4 s, and scans on the same shards up to 19 s for 20 to 30 s. A likely cause was [found later](scan-queues.md) |
| At 50 syncs a second, most traffic is a fixed cost of 192 shards | Of 278 messages for each sync, 113 are clock readings, link probes and cluster reports. About 5 of 23 log entries are the sync's; the archive's rounds and the feed call every shard 4 times a second |
| Young collections | 55 ms at the median, because the young generation is at least 30% of the heap |
| One feed consumer reads 4,600 events a second | It needed 466 s for the 60 s storm, because each page waited for a round of the archive. Without that wait, the second run needed 350 s |
| One command reads the log twice, and merges it | 280 of the restore's 786 s, for 65,691 segments with about 8 million transactions |
| The importer plans in SQLite | 159 s of CPU for each GB, 37% of it in `PlanStore`. The nodes need 57 s for three replicas |

Cold data is no obstacle: reading the facts of a prepare took 0.19 ms, and a disk read 0.25 ms.

## What the earlier run changed

| Problem | Change | Gain |
|---|---|---|
| Each ensured path of an import took a read by path, which calls the root's shard: 6 million in all | The read of an account's small subtree goes one level deeper, and answers them | An importer had completed 8 to 16 parts after 4 minutes. With the next row and 14 jobs instead of 8, it completed about 30 a minute. No change was measured alone |
| The search for rows of totals ran a pattern over every note | Only over cells of up to 100 characters | From 23% to 8% of an importer's samples |
| A resumed part read its rows back one at a time, and none had finished after 2 minutes | It lists two levels at a time | `ImportPartsTest` counts the requests. Not measured at size |
| A backup found its shards one after the other, each with a cold S3 client | It reads their ranges first, and starts all at once | Not measured. The walk took about 35 s |
| The restore command read every page twice and sent it once | The nodes check and load the pages of their own archive | The command alone read 385 MB/s, which is 9 minutes for each pass. The nodes check them in 155 to 165 s, and load them in 190 s, without the last copyset. The former restore was not run at this size |
| A storm used up the only outboxes | `storm.earlierStorms` | One load serves all storms |

For the restore we also considered giving the nodes the source's location and credentials, which would serve `--test` too. Then an administrator's request would make a node read any URL or directory.

## Wrong guesses and lost runs

- We expected the servers to limit the import, and cold reads to limit the storms. Neither did.
- The first import was stopped for the round trips above. Its restart with the same cluster ID rightly refused to found the cluster again on emptied disks.
- The first restore by the nodes kept one window of 192 pages for all shards. It filled with the pages of one slow server, the command repeated each after 3 s, and a node ran out of heap.
  Each shard now has its own queue with two pages in progress, and a repeated request joins the first.
- We gave the device processes 12 GiB. After its first storm a device no longer shares its price list with the others, and in the fourth it held 3.5 MB. That looked like a
  collapse of the servers for a minute, until their CPU showed that they were idle. Each device had copied every night's 5,000 new prices. A layer of such updates now refers to the shared download.
- Waiting for the feed would have added 7 minutes to each storm, so in both runs the consumer of the last two stopped with its storm.
