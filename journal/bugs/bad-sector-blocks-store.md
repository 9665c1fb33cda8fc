# A bad sector blocked a TypeScript store, or destroyed the orders behind it

Found by two models' tests of the store repairs, with the scripts `bad_sector_blocks_store` and `sector_ts`.

**How it showed.** One page of a store with 170 orders failed each read, as a bad sector does, in 76 runs. If it was the first page of a
LevelDB table or log, every open failed. If it was a later page of a table, the open replaced all orders from there to the table's end
with placeholders, up to 42, although at most five were in that page.

**Cause.** The repairs and LevelDB read whole files. A read that reaches a bad sector returns the bytes before it, and `readFile` of
Node.js 20 takes that for the end of the file. The table then seemed to lack its index, and the repair wrote a new one for its first part.

**Fix.** A read that is shorter than the file is an error. Such a file is copied page by page, with zeros for the bad ones, and the existing repairs
treat the copy. The original keeps a second name. A temporary failure must not cost orders, so a page has to fail again after the disk has
written, synced and read the copy. As in Java, the open fails if over a quarter of the pages fail, unless that is one page.
All 76 runs now open, lose at most five orders, and report a loss.

**What remained.** Java counts the quarter in one database file, but here it is counted in each file. A third model's test (`two_bad_pages`) failed two adjacent
pages in 76 runs. The four runs that had both in the log of five pages did not open. Counting over all files was not coded: a temporary failure
of one whole small file would then cost its orders. [A later fix](unreadable-page-loses-orders.md) opens such a store.

**Failed attempt.** Copying only after an `EIO` of `readFile` passed for first pages, and showed the short read.

**Cost.** An open reads each table and log once more. No time was measured. The copy needs free space. A single page that fails throughout
one open counts as bad. The later fix returns its orders if it recovers.

**Test.** The tests of `log-recovery.test.ts` that call `failPages`. The former expected failure failed every file with a table's name,
even a new copy. It now fails the table's inode, with the same assertion.
