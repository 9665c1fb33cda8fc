# A complete erasure ignored work that arrived below it

- **Found by:** a model, testing the area privacy, with `retired_store_order_never_erased`.
- **Symptom:** a retired tablet returned with a note and a photo for an erased account. Both stayed after their dismissal, and the state was `erased`.
- **Cause:** nothing scanned for an erasure after its last check.
- **Fix:** the home shard reports such a failure to the root, which opens the erasure again. Its `expire-archive` is not repeated without a new request.
- **Cost:** every store purges its files once more. The sync that brings such work waits for one more log entry.
- **Failed attempt:** the first report was only in memory, so the erasure stayed closed if either leader failed. `KeptWorkReporter` now stores it until a sweep has passed the work.
- **Test:** `ErasureRetryScriptTest.opensACompleteErasureAgainForWorkThatArrivesBelowIt` and `ErasureRaceScriptTest.reopensACompleteErasureAfterAllLeadersHaveFailed`.
