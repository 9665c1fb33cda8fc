# The checker and the server name different failures of a retry

- **Found by:** a model's testing, in 1 of 3,000 seeds of `ConflictScenario`: `run-seeds conflict 902281 1`. It was not run on real processes, and is open.
- **Symptom:** after a restore, a device's automatic retry of another device's refusal got `BASE_LOST` with `NODE_ENDED` at operation 3. The checker expected `BASE_LOST` with `VALUE_CHANGED` at operation 2, a `set`.
- **Likely cause, from reading:** the refusal's author had set that field again before the backup, and the retry had observed that value.
  `QueueOrder` considers only writes after the restored timestamp, but the checker's `FollowerRule` considers all since the first attempt.
  So does the [contract](../docs/validation.md), so the server would be less strict than its wording.
- **Fix:** none was tried.
- **Test:** `DeterministicSimulationTest.checksFollowerFromBeforeTheBackup` is expected to fail. It runs the seed, which a change to the code can shift.
