# A timestamp that an earlier release's restore lost is accepted

Fixed in 0.4.0, by rejecting the range up to the first verdict (`LostTimestampScriptTest`); see [archive-restore.md](../archive-restore.md). The rest describes the state before that.

- **Found by:** a model's testing of the operator's tools (`lost_timestamp_of_earlier_restore`).
- **Symptom:** after a restore by 0.2.0 and the upgrade, a read at a lost timestamp returned the backup's tree. A JSON delete with that `base` ended an order that its author had seen elsewhere.
- **Cause:** those releases recorded the backup's timestamp, but not the one at which the new epoch began.
- **Why no fix is exact:** take a timestamp T between the backup and the restored cluster's first commit. If the restore ended after T, T is lost and must fail.
  If it ended before T, a client can have read at T, and promise 2 requires the same answer. Both histories leave the same epoch state and the same commits.
  Rejecting all such T would need a search of every shard for that first commit. That was not built.
- **Extent:** it ends once the horizon passes the restore.
- **Test:** `ReleasedEpochsTest.rejectsATimestampThatAnEarlierReleaseHasLost` is expected to fail.
