# A retirement gave a withdrawn grant back to the office's retries

- **Found by:** a model, testing the bulk actions (`retirement_restores_withdrawn_grant`).
- **How it showed:** a bulk retry left an order with `NOT_AUTHORIZED`, because its rep had lost the grant and synced. After `devices retire`, it committed that order.
- **Cause:** a retirement clears the store's recorded grants, and a retry then took the older ones of the order's upload.
- **Fix:** the retired record keeps its newest grants in `last_sync_grants`, which cover no base. A store that 0.4.0 has retired still has none.
- **Cost:** one set of grants for each retired store.
- **Test:** `BulkActionsTest.retryHasTheGrantsOfTheLastSyncWithoutADownload`.
