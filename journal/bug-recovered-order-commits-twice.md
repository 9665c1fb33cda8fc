# A recovered order could commit twice

- **Found by:** the model that wrote [the recovery of pages](bug-unreadable-page-loses-orders.md). A second model reproduced it on real processes (`page_fuzz`).
- **Symptom:** an order committed, its reply was lost, and LevelDB's whole log failed during one open. The order returned as a refusal, and its retry applied its `add` again.
- **Cause:** a store that had lost all entries drew a new home key, under which the server had no verdict.
- **Fix:** in both SDKs, the copy of the identity outside the database has the home key. The store then resembles a copy that was made before its first save.
- **Cost:** none is known.
- **Test:** "learns that a recovered order had committed" in `log-recovery.test.ts`, whose two cases failed before the fix, and
  `DamagedStoreTest.learnsThatARecoveredOrderHadCommittedAfterTheLossOfAllEntries`, which failed because [the store did not open](bug-lost-outbox-end-blocks-store.md).
