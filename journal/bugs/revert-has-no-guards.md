# A revert refunded an order that was cancelled while it ran

- **Found by:** a model, testing the area faults, with the script `revert_refunds_twice`.
- **Symptom:** a revert beside a cancellation or a stock count committed with it, which no serial order allows.
- **Cause:** the plan checked its conditions on a snapshot only. Its `add` commutes with a `set`, and its `delete` passes on an ended node.
- **Fix:** the plan records each fact that its operations rely on. The upload carries them as `Trial.unchanged_facts`, and the evaluator fails it, under its locks, if a commit above the base has written one. The revert then plans again.
- **Rejected:** an `expect` of each value, by reasoning. It would fail beside every later sale, and pass after a count of an equal value.
- **Cost:** a revert needs cluster version 1, so it is refused during an upgrade from 0.4.0. The facts are not stored, so the format of transactions is unchanged.
- **Test:** `OfficeSimulationTest.revertsKeepTheSumsOfConcurrentWork`. With the facts left out of the upload, it failed at seed 6 of 16.
