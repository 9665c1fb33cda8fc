# A SQL mirror

Reporting needed a program of one's own for the snapshot, moves, merges, deletes and restores. `nomadtree mirror` does that on the JSON API alone.
The goal is tables that equal the tree after kills of either side, and a lag under 2 s at 500 syncs a second.

| Question | Option | Result |
|---|---|---|
| The tables | One table of all nodes with JSON fields, and views | A move is one update. But it copies fields that nobody asked for, and each report joins once for each level |
| | **A typed table for each path pattern** | A move can change a subtree's table, so its rows are removed and copied again from a snapshot |
| Finding the rows of a subtree | By a prefix of a `path` column | An erasure replaces names in the feed's paths, so the delete would miss exactly the rows that must go |
| | **By parent IDs, with a table of the nodes above the rows** | Reports need the index on `parent_id` anyway |
| `add`, `max` and `min` | In SQL | Wrong once a cell is not the value: 1.5 in a `bigint`, or a `max` of texts in a `timestamptz` |
| | Read the result from the server | A request for each order |
| | **Load the row, and keep inexact values in `source_values`** | One query for each table and batch |
| A restore that lost commits | Reverse the lost events | The server no longer has their history, so the mirror would need an undo log |
| | **Copy a new snapshot** | The same path also serves pruned history, so the mirror needs no consumer, which would stop pruning if it were forgotten |

## Bugs that the random test found

- A reference in a `numeric` column became 0 if its target was the root, whose ID is 40 zeros and parsed as a number.
- Subtrees that await their copy are tracked by path. If `/a/b` is merged into `/a`, its child `b` moves to `/a/b` before the duplicate ends at that path, and the
  merge cancelled the child's copy. The removals of one operation now precede its writes. It took between 9 and 60 seeds; 200 pass since.
