# Features that had become slower than in 0.3.0

## Problem

In three idle runs of `bench/time-features 50000`, 14 of 51 rows were over 20% slower than release 0.3.0. The causes come from one profile of each release on a busy machine,
which was cut at the times of the rows. A sample is 2 ms of CPU.

## A delete read its whole subtree

The verdict [reports](recovered-work.md#the-report-of-unobserved-writes) a delete whose subtree lacks the observed hash. So the shard sent every node and field to the coordinator, under the exclusive lock:
1,249 samples for 50,000 nodes. For a JSON delete of 100,000 nodes, the coordinator then discarded that answer for its size, and evaluated the delete again.

| Option | Finding |
|---|---|
| A smaller limit for that read | Each large delete would be reported as unobserved |
| The shard computes the hash | It still visits each node, about half of the samples. It needs a second implementation of the hash, and fails for a subtree in several partitions |
| The author sends its count of nodes, which bounds the read | It would also help a view that lacks most of the subtree. But the read's result is cached for guards that need all of it, and earlier operations of the upload change the count |
| **The author says whether its view had the whole subtree** | If the subtree is as at the base, the hash must match. Only the report relies on the claim |

The guard's read of the changes did not show that a subtree is as at the base: a child that another device deleted or moved out is no discarded fact, but changes the hash. That read now reports removed children.
The checker still computes each hash itself. It found no difference in 2,050 seeds of six kinds with the first version, and 850 with the last.
A first version asked for the scope of each node in the view, and the local commit of the delete took 1,293 ms against 934 and 985. The scope of the named node suffices, because what was moved below it counts as a change.

**Still slow:** a delete whose view lacks a part of the subtree, or whose subtree has changed. `ConcurrentEvaluationTest` has 24 such deletes of 15,000 partitions each, and took 117 s on the busy machine.
On its heap of 256 MB, over half of the node's CPU was garbage collection, mostly full collections, and the comparison of the hash under 10%.

### What fills that heap

On a loaded machine that test once failed after 247 s, because a shard did not answer in time. One run on 4 cores, at a load average of about 45, was profiled and then stopped after 187 s.
In 25 s of its deletes, the node had 136 full collections and 18 s of pauses.

**Wrong guess:** that the reservation undercounts a subtree's facts, so that too many deletes run at once. Each of two heap histograms had one attempt, with the facts of 15,000 nodes.
They had 215 and 212 MB of live objects, of which little belongs to the delete. A heap dump shows the owners:

| Owner | MB | Limit |
|---|---|---|
| `DirtyPartitions`: a row of 128 bytes for each of the 360,000 inserted partitions | 46 | **None.** A busy shard delays its heads for 15 minutes, and the table shrinks only once it is empty |
| Write buffers, of which 29 MB were idle arrays in the `SlabPool` | 47 | A quarter of the heap |
| Partitions, recent changes and segment pages | About 60 | The caches' 40% of the heap |
| The hash tables of three trees | 14 | Fixed |

So the node holds about 170 MB before it evaluates anything, and the one running delete allocates in the little that is left. The dirty rows are a defect at any heap size:
they grow with the partitions written in 15 minutes, by 128 MB for a million, and no budget counts them.

| Option | Finding |
|---|---|
| Caches of 32 MB on this heap, in place of 102 | One run passed in 104 s, at a load average that rose to 157, with 71 full collections and 25 s of pauses in all. That shows no gain over the usual 110 s, and the rows stay unbounded. Rejected |
| A row holds one record's timestamp in place of eight | It would save 20 MB here, but a partition with two new records would need a seek. Not built |
| Count the rows toward the caches, store the oldest heads early above a limit, and free the emptied pages | It removes the cause. It also writes heads during a morning's peak, which needs a measurement of the sync. Not built |

The product and the test are unchanged, so the test can fail again under load.

## A history was quadratic

A leader's rows keep a field's versions as a list from the newest on, and an upload of 5,000 additions made that list long. The history looked up each version twice, from the start of the list: 2,179 of 2,366 samples.
It now reads a field's writers in batches, and any lookup turns to the index after 256 versions.

## The command's start

Picocli inspected all 27 subcommands, with their own subcommands, at each start. It now gets the one that the arguments name. On the busy machine, the CPU of `--version` went from 0.91–1.04 s to 0.44–0.49 s, and that of
`cluster status` from 1.00–1.03 s to 0.83–0.85 s.

## Rows with the costs of other designs

| Row | Samples in 0.3.0; now | Cause |
|---|---|---|
| The traversals of six rows, such as snapshot reads | 1,313; 1,833 | A node's written fields need a filter and a page of each [segment](heads-and-segments.md), where they were one seek: 259; 531. Unchanged code in the same profile took a fifth more. The search of a segment's directory no longer uses iterators, whose gain was not measured |
| JSON: insert every node | 2,296; 3,496 | The JIT compiler, 1,379; 2,109. The [shared fields](stored-bytes.md#the-second-copy) and the compression, 160. The first folds, 142. The archive, which 0.3.0 lacked, at least 77 |
| JSON: set one field, 200 times | 5,238; 6,325 | The compiler, 2,159; 2,574. The folds of the previous row's 50,000 writes, 118, and the tail that the first request derives, 142 |
| Inbox | 194; 469 | The compiler, 124; 340. A listing now takes two rounds, which [bounds its memory](read-memory.md), 32; 70 |

The benchmark warms nothing up, so the compiler has half of most rows.

## Result

Three alternating runs of `6f69a246` and `49ed8fc2`, on 12 cores of an idle machine. The median of the 51 ratios is 1.00, and 10 rows are over 20% slower. Medians and ranges, in ms:

| Row | 0.3.0 | Now | Reason |
|---|---|---|---|
| delete: upload | 76 (40–76) | 85 (71–87) | It was 1,264 |
| JSON: delete the subtree | 1,556 (1,230–1,612) | 1,562 (1,558–1,695) | It was 2,997 |
| `nomadtree --version` | 552 (493–592) | 346 (305–430) | It was 739 |
| history: 5000 versions | 415 (375–522) | 559 (554–723) | It was 3,058. Each version reads the node twice, from the segments: 150 samples |
| inbox: 500 refusals | 122 (106–189) | 265 (234–364) | Two rounds, and the compiler |
| JSON: set one field | 27 (26–31) | 41 (37–45) | The reply waits for the archive. On the busy machine, the median request took 68 to 78 ms with it and 37 to 40 ms without, in three alternating runs |
| JSON: set a field of every node | 1,752 (1,739–3,931) | 2,793 (2,291–3,006) | That wait too, whose share was not measured |
| snapshot read | 732 (687–1,584) | 922 (826–931) | The traversal, and the compiler |
| JSON: read the subtree | 856 (577–906) | 1,183 (973–1,226) | The traversal |
| diff: every node changed | 1,360 (1,253–1,719) | 1,655 (1,498–1,671) | Not examined, like the next three. Their ranges overlap |
| delete: author's sync | 203 (195–273) | 340 (187–359) | |
| move out of the scope: upload | 59 (49–74) | 77 (58–80) | |
| sync of those orders | 154 (91–249) | 217 (107–225) | |

## A wrong report from the shortcut

Seed 60100053 of the full scenario committed a delete without listing it as unobserved. The guard compared the subtree at the effective base with the latest one, but a view can be anywhere in between: a child had come
and gone, and the view had it. Requiring the two bases to be equal would miss a child of the author's own pending work. The walk now reports every edge that ended after the base, and a base below the horizon takes no shortcut.
The delete had discarded nothing that its author had not seen.

That fix was too narrow. In seed 70200670 of `ConflictScenario`, a pending merge had copied a child into the subtree in the view alone, so no edge had changed on the server. The rule was wrong: it took any view for the tree at its base.
Now only a view without own operations takes the shortcut, which covers both seeds and two more (conflict 70103045, reorder 70207906), and the report of ended edges is removed. The figures above are from before both fixes.
