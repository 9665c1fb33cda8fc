# Saved orders could not be uploaded from a full disk

Script: `stores/full_disk_blocks_upload`. Found by a model's testing of the stores area.

## Symptom

Of 2,000 orders saved on a full tmpfs, 890 never reached the server, and the store no longer opened.

## Cause

Each verdict rewrote its transaction, and saves could use the whole reserve. A failed compaction of
LevelDB also left its output on the disk until an open succeeded.

## Fix

In both SDKs a verdict is a record of its own, and saves leave a part of the reserve for verdicts.
`DirectoryStorage` keeps two blocks for opening, and deletes unfinished tables if an open lacks space. If
verdicts still do not fit, a TypeScript sync sends all pending entries before it reports that.

Of K43 there remains that a program which keeps taking all free space exhausts the TypeScript reserve
early, and that a store of format 1, which has no reserve, needs a few free pages for its upgrade.
That store is one database, and SQLite must write its log before it can free a page. Without the log, a crash could destroy
the outbox. Reading and uploading without the upgrade might work, and was not tried.

## What failed

Once a compaction does not fit, LevelDB fails every write, and a full store then took only 1,574 orders
of 1 kB. Repeating each write after a reopen, without releasing space, gave about 1,920, took over a
minute, and stored no verdicts. LevelDB's smallest write buffer and table size gave 2,467, and all
verdicts fit (one run).

## Cost

The reserve grows from 4 MiB to 5 MiB in Java, and to 6 MiB in TypeScript. LevelDB compacts more often,
which was not measured.

## Test

"opens and uploads all orders after saves have exhausted the reserve" in `store-recovery.test.ts`, and
the same in `StoreRecoveryTest`.

"saves orders while another program keeps taking all free space" in `store-recovery.test.ts` is expected to fail.
