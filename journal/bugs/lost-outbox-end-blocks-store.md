# A Java store without its state and its last order did not open

- **Found by:** a second model's testing of [the recovery of pages](unreadable-page-loses-orders.md) (`page_fuzz`).
- **Symptom:** the state's page failed, and so did the root or the last page of the outbox. Each open threw `SQLITE_CORRUPT`, also after ten minutes, so the intact orders stayed on the device.
- **Cause:** without a state, the store queried the last row before it rebuilt that table.
- **Fix:** if that query meets damage, the last intact entry in the file's pages is the end, and a placeholder reports the loss.
- **Cost:** one more scan of the file during that repair.
- **Test:** `DamagedStoreTest.uploadsTheIntactOrdersIfTheStateAndTheLastOrderAreDamaged`, which failed before the fix.
