# A Java store's erased files returned after a power loss

- **Found by:** a model, testing the area power, with `erased_device_values_return` and `revoked_replica_returns`.
- **Symptom:** after a power loss on btrfs or on ext4 without a journal, an erased value was back in the store's write-ahead log, and a revoked store had its replica again.
- **Cause:** neither the truncation of the log nor the deletion of the files was synced.
- **Fix:** a purge syncs both logs and the directory, and a deletion its directory.
- **Cost:** three fsyncs for a purge, and one for each deletion of replica files or of a staged download.
- **Test:** `DeletionSyncTest`. On ext4 without a journal, both scripts show the bug with 0.4.0 and pass with the fix, in one run each. They were not run on btrfs.
