# A lost timestamp was read as the backup's (K45)

Found by a model's testing of the backup area, with the script `backup/lost_base_accepted_by_transact`.

**How it showed.** A delete with a `base` from the lost history ended three orders that its author had seen
elsewhere.

**Cause.** Nothing recorded where the new epoch began.

**Fix.** The end of a restore records the current time in the epoch's origin, and raises every shard's clock
to it. Each timestamp that a client supplies for a snapshot fails with `HISTORY_PRUNED` if it lies between the
backup and that time. If the lost cluster's timestamps had run ahead of the restore's date, those above it are
not recognized.

**Cost.** A new field of `EpochOrigin`. Speed was not measured.

**Test.** `RestoreTest.lostTimestampIsNoBaseAndFirstIdempotencyKeyKeepsItsId`.

**Open.** `RestoreGapScriptTest.rejectsALostTimestampAboveTheDateOfTheRestore` is expected to fail: once the new clocks have passed the lost timestamp, a read at it succeeds.
