# The checker and the server name different failures of a retry

- **Found by:** a model's testing, in 1 of 3,000 seeds of `ConflictScenario`: `run-seeds conflict 902281 1`. It was not run on real processes.
- **Symptom:** after a restore, a device's automatic retry of another device's refusal got `BASE_LOST` with `NODE_ENDED` at operation 3. The checker expected `BASE_LOST` with `VALUE_CHANGED` at operation 2, a `set`.
- **Cause:** the refusal's author had set that field again before the backup. `QueueOrder` considered only writes after the restored timestamp, but the
  [contract](../../docs/concepts/validation.md) and the checker consider all since the first attempt. Eleven of about 64,000 further seeds failed alike, some with a commit.
- **Fix:** `QueueOrder` reads from the first attempt if that is older. No attempt failed. No second model has tested it.
- **Cost:** such a retry reads more versions, and waits for a person. Speed was not measured.
- **Test:** `DeterministicSimulationTest.checksFollowerFromBeforeTheBackup` failed without the fix. It runs the seed, which a change to the code can shift.
