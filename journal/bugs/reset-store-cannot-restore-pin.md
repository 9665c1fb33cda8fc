# A store without a cursor cannot take its pin back from a copy

N23. Found by a second model's testing of [the kept home key](recovered-order-commits-twice.md) (`kept_key_controls`), on real processes.

- **Symptom:** a store queued an order and called `resetCache`. Its grant was withdrawn, and a copy of the store synced. The order was `NOT_AUTHORIZED`.
  It commits without the copy's syncs, and without `resetCache`.
- **Cause:** [only a signed cursor](copy-invalidates-queued-order.md) lowers the shared pin, and `resetCache` erases it.
  A store that has lost all entries is now such a copy for its own backup. With a new home key it left the pin alone.
- **Fix:** each download also ends with a *pin proof*: the cursor's epoch, watermark, pin and registration, signed for that purpose. Both SDKs keep it when they drop the cursor, and then send it.
  The server ignores one that it cannot verify, and a node of 0.4.0 ignores the field.
- **Rejected:** keeping the cursor itself. It has the names of the scope's ancestors in plain text, which a reset, a sign-out and an erasure must remove.
- **What remains:** a store whose last download came from 0.4.0, or that has lost its state, has no proof.
- **Cost:** one more HMAC for each download, and up to 50 bytes in its end frame and in the store's state. Speed was not measured.
- **Test:** `CloneGrantScriptTest.commitsOrderAfterResetCacheAlthoughCloneAdvancedThePin`, which was expected to fail.
