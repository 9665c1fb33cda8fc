# A Java save that had failed was queued after a restart

Found by a model's test of the store repairs, with the script `java_rejected_save_commits`.

**How it showed.** Every `fsync` failed from some call on. A save threw, and was pending after the next start.

**Cause.** Its commit was in the write-ahead log before the sync failed, and the checkpoint that removes it needs a sync too.

**Fix.** If that checkpoint fails, a write that changes nothing overwrites the commit in the log. No cost is known.

**Test.** `FailingDiskTest.aSaveWhoseSyncFailsIsNotQueued`, of which 1 of 3 cases fails without the fix.
