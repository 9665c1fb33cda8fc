# A slow upload was blocked by its own aborted attempt

Found by CI: `LargeFactsTest.mergeThatCopiesTooMuchIsInvalidAndBlocksNoOrder` ran into its timeout of three minutes. In two earlier runs it had passed after over 100 s. 0.2.0 has the same code.

**How it showed.** An outbox held a merge past a limit, and an order. Each sync failed with "another commit holds a conflicting lock", although no other device existed.

**Cause.** A trace of the prepare rounds showed it. The attempt took over 1 s to reach the limit. The coordinator aborted it, and at once prepared half of the chunk.
The participant was still logging the abort. It took the old holder for one in doubt, by its age alone, and did not let the new attempt wait.
So the upload failed, and the next sync began with the whole chunk again. The outbox only advanced if an attempt happened to take under 1 s, which a busy machine prevents.

**Fix.** A holder whose commit or abort has arrived is not in doubt. No attempt failed.

**Cost.** A request can wait for such a holder until its lock timeout, which is 50 ms, or 1 s after a clash.

**Tests.** `ParticipantTest.waitsForHolderWhoseAbortIsBeingLogged` failed without the fix. Four traced runs of the unchanged `LargeFactsTest` case had 11 blocked attempts before, and none after.

A second model's testing uploaded such a merge and an order three times on real processes. Each sync took about 2 s, and returned both verdicts.
