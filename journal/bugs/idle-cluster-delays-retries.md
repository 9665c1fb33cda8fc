# The interval of an automatic retry does not elapse in an idle cluster

Found by a model's testing of the restore fixes, on separate processes with both SDKs. db25fc4d has it too.

**How it showed.** Nine syncs in about 7 s failed an order whose account had not returned. The account then returned and was merged away. The device did not commit the order in 70 s of syncs.
With an unrelated commit every 2 s, the order committed after 7 s.

**Cause.** By reading: the SDKs measure the interval with the replica's watermark, which in these runs advanced only with commits.

**Fix.** The interval has also elapsed if the device's clock has advanced by it since the device saved the latest attempt. Both readings are the device's, so its offset does not matter.
The watermark still counts, in case the clock is set back.

**Cost.** One early attempt if the clock jumps ahead, or if the latest attempt was uploaded long after it was saved.

**Tests.** `PendingWorkGapScriptTest.retryIntervalElapsesInAnIdleCluster`, and the same case on real processes in `server-faults.test.ts`. Both failed without the fix.

In a second model's testing on real processes, each SDK made 10 attempts in 60 syncs of an idle cluster. The order committed 3 s and 6 s after its node had returned.
