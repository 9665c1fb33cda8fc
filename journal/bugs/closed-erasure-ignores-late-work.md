# A complete erasure ignored work that arrived below it

- **Found by:** a model, testing the area privacy, with `retired_store_order_never_erased`.
- **Symptom:** a retired tablet returned with a note and a photo for an erased account. Both stayed after their dismissal, and the state was `erased`.
- **Cause:** nothing scanned for an erasure after its last check.
- **Fix:** the home shard reports such a failure to the root, which opens the erasure again. Its `expire-archive` is not repeated without a new request.
- **Cost:** every store purges its files once more. The report is not durable: if the home shard's or the root's leader fails before the root has stored it, the erasure stays closed.
- **Test:** `ErasureRetryScriptTest.opensACompleteErasureAgainForWorkThatArrivesBelowIt`.
