# One changed bit in a replica's index omitted a node

Script: `tablets/damaged_index_omits_node`. Found by a model, testing the area tablets.

## Symptom

`queryTotals` returned 49 of 50 orders without an error, in both SDKs, until the check of a later sync repaired the replica.

## Cause

A read checked only the rows that SQLite yielded. A damaged key ends a scan early or misleads a search, and the rows that it hides were never seen.

## Fix

A search or a scan that one damaged key has misled stops next to that key. So each listing, and each lookup that finds nothing, also checks the entry before it and the entry after it against the table's other B-tree.
Damage is then an error, and the next sync downloads the scope again. No format has changed, so existing replicas have the check too.

A changed ID can be that of an unnamed sibling, whose keys match. A listing therefore rejects a repeated ID, and a lookup by ID checks the neighbors' content in Java, and their order in TypeScript.

Damage that [lowers the count of cells](cell-count-hides-nodes.md) in a page changes no key, and has its own check.

## Rejected

- A check of the whole replica before the first read: its time grows with the replica, at each start.
- A stored count of each node's children: it needs a new format and a write for each change, and does not cover lookups.

## Cost

One more statement for each listing and each lookup without a result, and two for such a lookup by ID in TypeScript. A damaged entry also fails the reads that end next to it.

Microseconds of CPU for a read of the table alone, with 10,000 orders of ten lines on a busy machine. Each figure is the best of several passes. Java has the range of three alternating runs, and Node.js one run.

| Read | Java before | Java after | Node.js before | Node.js after |
|---|---|---|---|---|
| Ten children | 22–27 | 17–36 | 29 | 43 |
| The children of a leaf | 2.6–4.3 | 7.6–14 | 6.7 | 20 |
| An absent name | 3.2–4.7 | 8.2–15 | 6.9 | 15 |
| An absent ID | | | 3.4 | 14 |

Whole queries and browsers were not measured.

## Test

`SqliteReplicaTest` and `damaged-keys.test.ts` change five bits of each stored ID and name in turn, and require each read to be right or to fail.

**A regression of the fix.** In Java, the check of an absent ID also failed if only a neighbor's value was damaged, so a save could fail beside a damaged node.
`DamagedStoreTest` showed it once, since its IDs are random. The index now confirms the keys of such a neighbor, as in TypeScript. `SqliteReplicaTest` has the case.
