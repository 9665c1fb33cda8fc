# Reading the latest state of a long history

## Problem

A first sync of a warehouse [cost as much as its history](bugs/latest-read-opens-every-segment.md). Finding the newest version of a known field is easy, because the segments have disjoint ranges.
The hard part is to list a node's fields: any old segment can have one that was never written again.

## Options

Only the last was built.

| Option | Finding |
|---|---|
| Serve the read from the rows in the heap | They cannot list a node's fields. A new leader would still read the whole history, during the validation of its first orders |
| A summary of the old segments in the heap | The same for a new leader. Pruning replaces those segments all the time |
| A mark on the segment that has a field's first version | A sweep can remove that version while a later one stays, and the field would then be missing |
| Separate segments for replaced versions | Their ranges would overlap, on which pruning, sweeps and erasures rely |
| A stored copy of each field's last version | A second place for values. A version that pruning has dropped from the segments would survive an erasure there, unless that had a further phase |
| The same with keys only | A new leader loads about five versions of a field. For one that is rarely written, it would search all segments between them |
| **A catalog with the timestamps of each field's last eight commits** | It is only a hint of where to look. A version that is gone costs one seek, so only a rebuild of the index has to know of it |

The catalog is extended in the same log entry as a fold. As a step of its own it would wait while folds are always due, which is when it is needed.

The catalog alone leaves the seeks for a block and for a node's children, because the filter has one entry for a block and its fields, and one for edges and references.
A second filter omits the fields and references. Release 0.4.0 ignores it.

## Result

The script's first sync, in three alternating runs on an idle machine with 32 cores. It has one node, without TLS, rules or an archive. Each figure is the median CPU of seven syncs.

| Commit | After 300,000 additions, s | After 4 million, s |
|---|---|---|
| `72cf84c0` | 0.19, 0.23, 0.19 | 1.47, 1.53, 1.41 |
| `f4c89349` | 0.23, 0.11, 0.21 | 0.04, 0.02, 0.04 |

The first column includes the JIT compiler, so it overstates the gain in the ratio. `FieldCatalogTest` counts the pages that ten first syncs read, each after a restart:

| | After 2,000 sales | After 20,000 | Ratio |
|---|---|---|---|
| The cursor and the second filter, without a catalog | 12,823 | 80,983 | 6.3 |
| With it | 6,253 | 7,050 | 1.13 |

That test first counted all gets, and found a ratio of 2.6. Its cache is smaller than one directory, and each of its products has a block of its own.
It now omits the directories, which are the cost that remains.

## What remains

- A reader tests the filter of each segment once for each block, and a new leader gets each segment's directory. That is about 50 KB for 8 MiB of history.
- A catalog stops growing at 8 MiB. In a partition with more written fields, reads open all later segments as before.
- A version that is more than eight commits old is searched in the segments from its timestamp downward.
