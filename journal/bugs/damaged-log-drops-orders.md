# One bit in LevelDB's log dropped many orders

Script: `stores/damaged_log_drops_orders`. Found by a model's testing of the stores area.

## Symptom

The store opened without an error, and 17 of 20 orders were gone. With 200 orders, every sync failed with
`PREDECESSOR_UNKNOWN`.

## Cause

LevelDB skips the rest of a damaged 32 KiB block of its log, and verifies no checksum of a table. The
outbox did not check for gaps.

## Fix

Before the open, `level-log.ts` marks each damaged span so that LevelDB skips it alone. Store format 3
gives each record a checksum, in every storage, and records the last queued entry. Lost entries become
[placeholders](k16-changed-byte.md). If the last write is damaged, a placeholder at the end reports
that. A damaged state is derived from the outbox and a copy of the subject and the subscriptions.

A damaged manifest or table index fails the open with `STORE_FAILED`.

## What failed

With record checksums alone, a zeroed part of a table made an assertion of LevelDB abort the process.
`level-tables.ts` now empties a malformed block first.

Random bit flips then showed that a changed key can keep a block well-formed, and reorder the outbox, in
4 of 211 trials. Another 10 hit the index. A single bit of a table is now corrected from the block's CRC,
and a block with other damage stays only if a value's checksum explains it.

## Cost

Store format 3. Each record is hashed when it is read or written, an open reads all tables once, and
tables are no longer compressed. None of that was measured.

## Test

`damaged-store.test.ts`. The script accepted a failed open and demanded the damaged order, so it was
replaced by one that requires every intact order and a report.
