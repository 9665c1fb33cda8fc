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

## Lag

| Run | Median | Maximum |
|---|---|---|
| 100 syncs/s, 8 busy cores, one run | 0.25 s | 5.3 s |
| 500 syncs/s for 20 s, idle 32 cores, three runs | 6.5, 6.3, 6.5 s | 10.5, 8.8, 9.1 s |

The target of 2 s is missed. In each run the tables equalled a new copy afterwards. A sync has about 53 events, so the feed must deliver 26,000 a second.

- On busy cores, a page of about 8,000 events took 0.55 s from the request to the end of its parse, and the writer mostly waited. The next request now overlaps the parse. That gain was not measured by itself.
- The PostgreSQL backend took about 1.2 s of CPU for 84,000 rows with their links, on busy cores. Formatting a batch and executing it do not overlap.
- Which of the two limits the idle runs was not profiled. Next: overlap formatting with `COPY`, cache the links that an `ensure` repeats, and read several ranges of the feed at once.

## A second attempt

A replay of 4,000 syncs into empty tables, and one storm on 12 shared cores, both on a busy machine, showed four limits. Their gains were not measured separately.

| Limit | Change |
|---|---|
| The command ran on the JVM's first compiler alone. The benchmark did not, because it embeds the mirror | Both compilers |
| Each page waited for a round of the archive, and the node was idle during its transfer | [No such round](change-feed.md#a-waiting-reader-started-rounds-of-the-archive). The next request starts once the cursor has arrived |
| A tree of each page, with a check for duplicate keys | One pass that keeps only the effects |
| PostgreSQL waited while a whole `COPY` was formatted, and new links used `ON CONFLICT` | `COPY` in parts, also for links |

A page of 8,900 events then took 0.2 s on the node, and 0.3 s to write. PostgreSQL's one backend is about three quarters of that, so it is the next limit.
Several connections would need prepared transactions to keep the tables at one snapshot.

One run of `bench/measure-mirror --devices 10000` on an idle machine then had a median lag of 2.1 s and a maximum of 4.3 s, and the tables equalled a new copy. The target is still missed.

## A third attempt

A trace of each page showed that the node and the writer each needed at least 0.3 s for a page of 8,900 events, which is 0.34 s of commits. So the backlog of the first pages,
which run on the interpreter, never drained. [The feed's rounds and slices](change-feed.md#rounds-slices-and-copies) address the node's half.

| PostgreSQL's time for 4,000 syncs, in one replay on a busy machine | s |
|---|---|
| 210,000 order lines | 1.58 |
| Reading and updating 53,000 accounts | 1.08 |
| 52,000 orders | 0.53 |
| The links of those orders | 0.53 |
| Ensured links, ancestors and new accounts | 0.37 |

| Change | By itself |
|---|---|
| A node with a row gets no link | Removes the 0.53 s. The sum of a second replay was 3.87 s in place of 4.09, since its other statements ran slower |
| No request for the top node before each transaction. The feed returns the epoch, and already reported an erased name | The request took 15 to 100 ms for each page beside a storm. The gain was not timed |
| Values are converted while `COPY` runs | Not measured |

| Tried or considered | Result |
|---|---|
| Sorting the rows by ID; a hash or a GIN index on `parent_id` | 7.9 in place of 8.4 µs for a line; 7.4 and 6.8 µs. The heap takes 1.9 µs, and each B-tree 3. Too little for an index that users do not expect |
| Several connections | Prepared transactions still commit one after another, so a query could see half an order |

After a storm, the mirror now catches up at about 0.17 s for a page, or 950 syncs a second. PostgreSQL's one backend is the limit.

**The target of 2 s is not shown.** Only 12 cores of a busy machine were available. The devices, the nodes and their JIT compilers saturate those at 500 syncs a second,
so the syncs themselves queue. In each run the tables equalled a new copy.

| Build | Lag: median, maximum, in s | Median sync, in ms |
|---|---|---|
| `2b686d2c`, twice | 7.4, 9.9; 10.8, 17.0 | 107; 878 |
| With the slices and fewer links | 8.3, 13.3 | 864 |
| The same, with 7 cores for the nodes, 5 for the rest, and a longer warm-up | 4.3, 5.3 | 314 |
| With all three changes, twice | 7.9, 13.0; 9.4, 15.0 | 805; 4,046 |

The first run of the old build suggested that the slices delay the syncs, and the second does not confirm that. They gain nothing on saturated cores, so a request now
gets one thread while syncs wait for a core. None of these runs has that rule.

At 250 syncs a second, which those cores can carry, one run with 5,000 devices had a median lag of 0.55 s and a maximum of 0.91 s.

At `1d7758dc`, with 12 cores for the nodes and 20 for the rest, one run of 10,000 devices at 500 syncs a second had a median lag of 0.76 s, a p99 of 1.90 s and a maximum of 2.37 s.
The maximum of its second half was 0.97 s. The host was contended. The tables equalled a new copy; a timeout then ended the run before the checker's verdict.
