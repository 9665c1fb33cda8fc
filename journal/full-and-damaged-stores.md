# A full disk and a damaged replica on a device

## Problem

The outbox shared one database with downloaded data. A download that filled the disk or the
browser's quota left no room for an order, and `resetCache` needed room itself. SQLite kept the
failed transaction's log at its full size. One damaged page failed reads and `resetCache`, while
syncs succeeded. `StoreRecoveryTest`, `store-recovery.test.ts` and `browser.test.ts` have the cases.

## Options

| Option | Judgment |
|---|---|
| Check the free space before a download | Another program can fill the disk, and a browser's estimate is padded |
| Drop the replica when a save fails | Saves one order, and leaves the rep without prices for the next |
| One file, with `secure_delete` and `VACUUM` | Deleting needs log space, and fails on a damaged page |
| Downloaded data in files of its own, and 4 MiB of real bytes in reserve | Chosen. Deleting a file needs no space and reads no page |

A download is written only while the reserve is whole. One that fails is discarded, because its
resume token would keep the old scope after the user has subscribed to less.

In Java each write changes one of three databases together with a numbered copy of the metadata, so
a write is still one transaction with one sync. A store of format 1 keeps its nodes in the main file
until its next whole download: copying them out at the upgrade would need the space that may be missing.

## What failed on the way

- Releasing 128 KiB for each failed write did not last 300 orders beside a program that took all
  free space after each one. The store now takes back what a write has not used.
- That still failed. The checkpoint found the disk full each time, so the log was never trimmed, and
  an order cost several pages of log instead of its own size. A failed trim is now repeated after
  the release.
- The Chromium test failed in 6 of 9 runs on four busy cores, some by hanging. A trace
  showed the transaction aborted with `QuotaExceededError` and the write still waiting for its
  requests, which held the state lock for ever. Version 0.1 had the same wait. A loop without a
  server hung in 3 of 24 rounds before the fix, and in 0 of 42 after it.
- LevelDB fails every write after a failed one, and needs space to open. `DirectoryStorage` reopens
  it inside the reserve's loop, and keeps its write buffer at 256 KiB.

## Figures

One run each. An order is an insert with 1,000 characters of random text, and an addition.

| Store | Orders saved after it was full |
|---|---|
| Java, on a tmpfs of 8 MiB | 2,998 |
| Chromium 156, with a quota of 6 MB | 2,594 |

The cost of the new layout for a first sync, a small sync and opening a store has not been measured.

## What remains

- SQLite has no checksums. `quick_check` finds a broken page, and not a changed byte inside a value.
- The TypeScript SDK does not take back the unused part of a block, because Chromium frees quota at
  once only for values that are files of their own.
- Upgrading a Java store of format 1 needs a few free pages.
