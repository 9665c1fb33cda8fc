# A store without a cursor cannot take its pin back from a copy

Open. Found by a second model's testing of [the kept home key](recovered-order-commits-twice.md) (`kept_key_controls`), on real processes.

- **Symptom:** a store queued an order and called `resetCache`. Its grant was withdrawn, and a copy of the store synced. The order was `NOT_AUTHORIZED`.
  It commits without the copy's syncs, and without `resetCache`.
- **Cause:** [only a signed cursor](copy-invalidates-queued-order.md) lowers the shared pin, and `resetCache` erases it.
  A store that has lost all entries is now such a copy for its own backup. With a new home key it left the pin alone.
- **Why it stays:** the refusal loses nothing. A fix needs a proof of the pin that outlasts the replica, in the protocol and both SDKs. None was tried.
- **Test:** `CloneGrantScriptTest.commitsOrderAfterResetCacheAlthoughCloneAdvancedThePin`, which is expected to fail.
