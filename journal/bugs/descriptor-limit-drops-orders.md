# A log that LevelDB could not open was deleted

Found by a model's testing of the TypeScript device store, with the script `descriptor_limit_drops_orders`.

**How it showed.** A Node.js process was briefly at its descriptor limit while `DirectoryStorage` opened. The open succeeded,
and 6 of 55 saved orders were gone without a report. With one injected `EMFILE`, 20 of 20 were. A failed open could also
leave the process lock or the database held, so that no later open in that process worked.

**Cause.** Without `paranoid_checks`, which classic-level does not expose, LevelDB ignores a failed open or read of its log,
and then deletes it. The state record rolled back with the entries, so no gap showed.

**Fix.** Each live log gets a hard link before an open, or a copy where links fail. Afterwards the storage compares the
database with the log's writes, repeats the missing ones, and deletes the link. Sequence numbers identify a link that a refused
open has left beside another process. Concurrent calls share one reopening. A failed open releases what it holds.

**What failed.** The first fix linked no log if a read of the manifest failed, so two read errors still lost all orders. A model's
test of it found that (`two_read_errors_drop_orders`). An unreadable manifest now fails the open.

**Rejected by reading.** Comparing only the last sequence number misses a skipped log that another one follows.

**Cost.** An open reads the log twice more, and each of its keys once. The log has about 64 KiB. No time was measured.

**Test.** `log-recovery.test.ts`.
