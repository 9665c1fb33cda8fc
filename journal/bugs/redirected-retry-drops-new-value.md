# A retry dropped a new value for the erased target of its redirect

- **Found by:** a model's reading of [the fix for redirected values](office-copies-value-during-erasure.md), reproduced by the test below.
- **Symptom:** a rep redirected an edit to an account whose field had been erased, and entered a new value for that field. The retry committed without it.
- **Cause:** every write of a retry that is redirected to an erased node counted as late work.
- **Fix:** a write stays if it is not replayed, and the stored first attempt has no such operand.
- **Wrong guess:** that `is_replayed` alone tells. A consent clears it, and keeps the former value.
- **Still open:** a second retry of that work, and a first attempt that an erasure has redacted. The server no longer has every former value, so it drops the write.
- **Cost:** such a retry reads its first attempt once more.
- **Test:** `ErasureRetryScriptTest.redirectedRetryKeepsOnlyTheValueThatTheDeviceHasEntered`.
