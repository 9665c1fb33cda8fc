# Shared download pages

## Problem

The price list is in every device's scope, and its shard's leader sent every byte of it. On 96 servers
that leader was 97% busy while the median server was at 44%, and the 60 s storm had a p99 of 16.7 s
([scale.md](scale.md)). It had three costs:

- 45 KB of changed prices for each device.
- A new encoding for each pair of a device's base and the list's version, also by several threads at once.
- A new walk of all 100,000 entries for the next first sync after any change of a price.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Followers serve scans | Divides the load by 3, not by the number of nodes |
| Each node caches steps by task and version, and learns the list's versions from the probe | One call for each sync instead of two. But the probe must then follow the upload, which adds a round, and every node would decide for itself what a scope gets |
| **The leader runs each scan and names large pages by SHA-256** | Chosen. A digest cannot go stale, so elections, splits and moves need no rule, and authorization stays in one place |
| A node fetches a page from a peer that its digest selects | The leader would send each page once, not once for each node. But a download would depend on a node outside its scope |

Digests alone are not enough. In the 600 s storm, 96 nodes, 60 versions of the list and 6 bases make
34,560 combinations for 30,000 devices, so by arithmetic most lookups would miss. Pages must outlive a
change:

- **Changed fields.** A page for `(since, to]` also serves a wider range, followed by a patch. The patch
  repeats at most an eighth of the page, which keeps a download within 1.2 times its net change.
- **First syncs.** A page is kept if the change index shows only fields of nodes that it lacks. We did not
  patch these pages: a device could get an overwritten value from before the subtree entered its grants.
- **Small deltas.** A table of 1,024 fingerprints notices a second device that needs the same 2 KiB or more.

The caches are plain LRU maps. Their hits decide which messages are sent, so a simulation must replay
them exactly, and Caffeine's admission uses a random number.

## Result

`bench/workloads/shared-price-list.json`: nine new JVMs on 16 cores, 1,500 devices and 10 first syncs in
30 s. `ddc8c9d` alternated with the same commit plus the changes of this file up to `517689f`, while tests ran
on the other cores. CPU is from `/proc` without the compiler threads, its parts are from async-profiler, and
bytes are from `ss`. All runs had 0 violations.

| The price list's leader | Before | After | A median node, after |
|---|---|---|---|
| MB sent to other nodes | 84.7, 84.8, 84.7 | 29.2, 30.0, 29.2 | 3.3 |
| CPU seconds in walks, nearly all for first syncs | 2.55, 2.07, 2.25 | 1.47, 1.29, 1.35 | 0.02 |
| CPU seconds in other scans | 1.65, 1.52, 1.57 | 1.16, 1.06, 0.95 | 0.5 |
| All CPU seconds, above those of the median node | 3.9, 3.3, 4.1 | 3.3, 2.9, 3.9 | |

**The leader's total CPU did not clearly fall in this run.** On loopback its bytes are cheap, and
30 s on new JVMs is mostly the first encoding and uncompiled code. For each sync it still spends about 0.35 ms
more on scans, and 0.4 ms more on peer I/O, than other nodes do. By arithmetic, 18 of the 29 MB are the
2 MB list going once to each node that serves a first sync, which does not grow with the number of devices.

| Change | By itself |
|---|---|
| Digests, patches and kept pages | The table above; they were not measured separately |
| A page of a first sync remembers its nodes' hashes, instead of being decoded | Checking pages took 495 ms before and 175 ms after; one profile each |
| Probes that run during the upload | The median wait minus the median wait for verdicts fell from 47, 16 and 21 ms to 16, 11 and 7 ms. That includes the effect of the pages |
| A newly ensured node is sent from its change record | Walks on the other eight nodes took 320 ms in one run before, and 115, 130 and 85 ms after: 4% of their scans |
| One read of a partition's change records instead of two | `ChangeTail.list` was 0.22 and 0.27% of `bench/run-nomadtree` before, and 0.23% after: nothing measurable |

## What did not get cheaper

Downloads were 7.7 and 8.4% of the CPU of `bench/run-nomadtree` before, and 9.8% after, in single profiles
on a busy machine between which storage became cheaper. That workload shares almost nothing. Compressing its
replies to 18 KiB is 2%, at zstd's level 1.

| Idea | Why it was not built |
|---|---|
| Scanning the local follower | The locks of an upload that its own leader coordinates are not logged, so a follower cannot know that a watermark is final without a message from the leader. All replicas would also need the leader's caches |
| A probe inside the scan that looks only at the partitions read | It would remove the probe of all shards in a first sync, and the restart when a moved account is on a new shard. But with skewed clocks, a later move can bring an acknowledged commit of the same shard into scope below its timestamp |
| Sharing a warehouse's stock | Its hot counters change with every order, so no page lasts. Its cost is bounded by its own reps |

## Wrong guesses

- The first version sent every delta that two devices needed through the code for partial ranges, which
  looks up each inserted node. That cost 0.6% of `bench/run-nomadtree`, and is part of the 9.8% above.
  It is fixed, but was not profiled again.
- Sending ensured nodes from their records moved a large download from walks to pages. Two pages of
  206 KB then made one reply page, and `DownloadFaultTest` saw too few resume tokens. A scan now ends when
  another such page would not fit.
- Removing the check for header changes from patches failed no script at first, probably because a device
  ignores an update of a node that it lacks. A script with a reopened node now catches it.
