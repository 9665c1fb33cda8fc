# A lost last write was reported to another subject

- **Found by:** a model's review of [the recovery of pages](unreadable-page-loses-orders.md). It was shown only by its test, with mocked read errors.
- **Symptom:** one subject saved an order, the end of LevelDB's log failed, and another subject opened the storage. The author got no report, and the order never returned.
- **Cause:** all subjects share the log, but only the store that was loaded first got the placeholder.
- **Fix:** each subject's store gets one. The copies of their identities, which are outside LevelDB, name them.
- **Cost:** a subject who has lost nothing gets a report too.
- **Test:** "recovers the last orders of another subject than the one that met the failure" in `log-recovery.test.ts`, which failed before the fix.
- **A second model's testing** failed pages of a log or table on real processes while another subject opened the storage. In 9 runs, the orders returned only to their author.
