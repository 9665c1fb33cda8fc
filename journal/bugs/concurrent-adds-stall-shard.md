# Concurrent large transactions on one counter stalled its shard

Script: `core/concurrent_adds_stall_shard`. Found by a model's testing of the core server.

**How it showed.** 100,000 additions to one counter, beside transactions with 2,000, kept two replicas from applying their log for over 60 s.

**Cause.** Writes under a shared lock can arrive out of timestamp order. `VersionMerger` recomputed all later versions for each earlier write.

**Fix.** It merges both sequences in one pass, so each later version is recomputed once for a log entry.

**Cost.** None was measured. Each further concurrent entry still recomputes the later versions once.

**Test.** `TreeStoreTest.recomputesLaterVersionsOnceForManyEarlierAdditions`, which counts allocated bytes.

A second model's testing reran the script. It also sent 300 concurrent transactions of `add`, `max` and `min` to three nodes. Two nodes of the tree had the expected fields at every commit timestamp, also after a restart.
