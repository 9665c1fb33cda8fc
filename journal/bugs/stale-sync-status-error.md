# `SyncStatus.error` kept the first of two failures

- **Found by:** a model's testing of the clients, as a lead from reading.
- **Symptom:** after one failure, `startAutoSync` reported no different one, so a program kept asking for the wrong action.
- **Cause:** a status counted as new only if its `state` differed.
- **Fix:** in the state `failed`, a different message makes a new status too. An outage remains one status, because its error alternates with the nodes.
- **Cost:** none.
- **Test:** "reports the error of a failure that follows another" in `auto-sync.test.ts`, which failed before the fix.
