# A lower count of cells in a replica's page hid nodes

Found by a model, reading the fix of [damaged keys](damaged-key-omits-node.md).

## Symptom

One changed bit in a page's header made a listing shorter, or a node absent, without an error, in both SDKs. The tests below showed it.
In Java, the same damage to the log of a stored index left that index without its newest children.

## Cause

SQLite trusts a page's count of cells. The entries beside the hidden ones are intact, so the check of a read's neighbors passed.

## Fix

The table has two B-trees, and one page belongs to only one. The first read after an open that can have missed a node compares their counts, which reads each page but no row.
If they differ, Java lists the entries that a search finds in only one tree, and fails only the reads that need them. TypeScript treats the replica as damaged, as after any failed read.
A browser skips the check, because each of its pages has a checksum. Java checks the log of a stored index before it loads the index.

Damage that occurs after the check, while the store stays open, is found by the next open.

## Failed attempts

- `PRAGMA cell_size_check` checks the cells that the header counts, and a stored count of children covers no lookup by ID. Neither was built.
- `NOT INDEXED` selects the table for `count(*)`, but not for a scan of a table without row IDs, which compared the index with itself.
- A search of the smaller tree alone missed a raised count, whose extra cell misleads a search in the larger one.

## Cost

Once for each open, in Node.js with the file in the page cache, three runs: 1.8 to 3.3 ms of CPU for 10,000 nodes, and 89 to 102 ms for a million (297 MiB).
Java, and a cold disk, which must read the whole file, were not measured.

## Test

`SqliteReplicaTest` and `damaged-keys.test.ts` change each low bit of each page's count, and require each read to be right or to fail.
