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

## What remains

- A reader tests the filter of each segment once for each block, and a new leader gets each segment's directory. That is about 50 KB for 8 MiB of history.
- A catalog stops growing at 8 MiB. In a partition with more written fields, reads open all later segments as before.
- A version that is more than eight commits old is searched in the segments from its timestamp downward.
