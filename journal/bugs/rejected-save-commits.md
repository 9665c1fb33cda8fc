# A rejected save was queued after all

Found by a model's testing of the TypeScript device store, with the script `rejected_save_commits`.

**How it showed.** One `fdatasync` of LevelDB's log failed. `transact` rejected, the program entered the order again, and both committed.

**Cause.** The record was in the log before its sync failed, and the next open recovered it.

**Fix.** Before a failed write rejects, the storage closes the database and cuts that record from the log. If the disk refuses
that too, each later call and `close` try again, and the database stays closed until then.

**What failed.** The first fix tried the cut once. A model's sweep of disk outages (`sweep_ts`) showed that two failed system calls in a row still queued the order.

**Limit.** If the disk fails from that sync until the store is closed, or loses power before the cut is on it, the order is pending after
the next open, in Java too.

**Proof that no fix is possible.** Take any protocol for a save. An open after none of its system calls finds no order, and an open after all of
them finds it pending. So one call is the first after which it is pending. Let that call and all later ones return an error. A failed write or sync may
or may not have reached the disk, and the process sees the same errors in both cases. If it throws, one case has a rejected order that is pending.
If it returns, the other has lost a confirmed order. More records, markers or files only change which call that is.

A third outcome would avoid both: confirm each save with a second synced write, and make an unconfirmed one a refusal. The order would still exist after its save
has thrown. And a kill between the two writes leaves the same bytes, so an ordinary fault would refuse valid orders. That was not coded.

**Rejected by reading.** Repeating the write leaves the same doubt if the fault lasts.

**Cost.** The storage keeps its last batch in memory. No time was measured.

**Test.** "discards a write whose sync fails" and "discards a failed write after an outage" in `log-recovery.test.ts`.

A second model checked the proof, and found no gap for a save that either returns or throws. It saw the pending order on a real process.

## The report

A third model checked the proof, and agrees: the outcome cannot be known, so both SDKs now say so. If the failed write could not be undone on the disk, the save throws an error of its own with the
transaction's ID. TypeScript's cut of the log was not synced, so a power loss could have undone it after an ordinary error. It is synced now.

In Java, the first version would have reported each full disk as unknown, because the commit, the checkpoint and the overwrite all fail there. A commit that fails with `SQLITE_FULL` is incomplete in the log, and is an ordinary error.

Tests: `FailingDiskTest.aSaveThatTheDiskCannotUndoReportsItsId`, and "reports the ID of a failed save that the disk refuses to undo".
