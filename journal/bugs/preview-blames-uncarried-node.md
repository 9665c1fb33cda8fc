# A preview took a live node for the deleted one, and rejected a valid retry

- **Found by:** a second model's testing of [the fix for previews](preview-misses-failures.md), with both SDKs on real processes. SDK 0.2.0 committed these retries.
- **Symptom:** an order had a live reference to a node that the device did not carry, and was refused because its parent had been deleted. Its retry threw `NODE_ENDED` for the
  reference's target, once an `ensure` had reopened the parent. So did a redirected retry before the next download.
- **Cause:** a refusal does not say which node of the operation had ended. The preview chose the only one that the view lacked, although the view can show the ended one.
- **Fix:** it takes the node that the conflict names, if the operation needs that. Otherwise a node in the view is ruled out only if it is not ensured, and the view includes the conflict.
- **Cost:** the commit decides the other cases.
- **Tests:** `RetryPreviewScriptTest.acceptsAnUncarriedReferenceTarget…`, and "an uncarried reference target" in `retry.test.ts`. All four failed without the fix.

A second model's testing on real processes found no fault.
