# The rerun of an update got `ID_REUSED`

Script: `update_rerun_reuses_ids`. Found by a model's testing of the [derived import IDs](repeated-import-changes-ids.md), which caused it.

**How it showed.** An update with one new row and 30,000 changed fields lost its first transaction in transit, while others committed.
The rerun exited with 1, and only a second rerun completed the update.

**Cause.** A run takes a seed as unused if its batch 0 has no verdict, but the batches were uploaded in parallel.

**Fix.** An update that creates nodes uploads its other batches only after the verdict of batch 0.

**Cost.** One transaction of such an update runs alone. Not measured.

**Test.** `ImportKnownIssuesTest.uploadsNoFurtherTransactionOfAnUpdateUntilItsFirstInsertsHaveAVerdict`.
