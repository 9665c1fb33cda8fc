# A rejected save was queued after all

Found by a model's testing of the TypeScript device store, with the script `rejected_save_commits`.

**How it showed.** One `fdatasync` of LevelDB's log failed. `transact` rejected, the program entered the order again, and both committed.

**Cause.** The record was in the log before its sync failed, and the next open recovered it.

**Fix.** Before a failed write rejects, the storage closes the database and cuts that record from the log. If the disk refuses
that too, each later call and `close` try again, and the database stays closed until then.

**What failed.** The first fix tried the cut once. A model's sweep of disk outages (`sweep_ts`) showed that two failed system calls in a row still queued the order.

**Limit.** If the disk fails from that sync until the store is closed, or loses power before the cut is on it, the order is pending after
the next open, in Java too. No fix is possible: the disk then holds the same bytes as after a save that has succeeded.

**Rejected by reading.** Repeating the write leaves the same doubt if the fault lasts.

**Cost.** The storage keeps its last batch in memory. No time was measured.

**Test.** "discards a write whose sync fails" and "discards a failed write after an outage" in `log-recovery.test.ts`.
