# A recovered order could commit twice

- **Found by:** the model that wrote [the recovery of pages](unreadable-page-loses-orders.md). A second model reproduced it on real processes (`page_fuzz`).
- **Symptom:** an order committed, its reply was lost, and LevelDB's whole log failed during one open. The order returned as a refusal, and its retry applied its `add` again.
- **Cause:** a store that had lost all entries drew a new home key, under which the server had no verdict.
- **Fix:** in both SDKs, the copy of the identity outside the database has the home key. The store then resembles a copy that was made before its first save.
- **Cost:** the store advances the pin that it shares with its backups, which [one without a cursor cannot take back](reset-store-cannot-restore-pin.md).
- **Test:** "learns that a recovered order had committed" in `log-recovery.test.ts`, whose two cases failed before the fix, and
  `DamagedStoreTest.learnsThatARecoveredOrderHadCommittedAfterTheLossOfAllEntries`, which failed because [the store did not open](lost-outbox-end-blocks-store.md).
- **A second model's testing** ran both SDKs beside a copy that uploaded the lost orders before the damage, before their recovery and after their retry. Each committed once, and a later stale `set` was refused.
  It also found that TypeScript's copy [could stay lost](identity-copy-stays-lost.md).
