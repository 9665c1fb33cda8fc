# A replaced file of format 1 can survive an erasure

Open. Found by a second model's review of [the recovery of pages](bug-unreadable-page-loses-orders.md), which caused it. It was shown only by its test, with mocked read errors.

- **Symptom:** SDK 0.1.0 kept downloaded data in LevelDB. If a bad sector cuts each such chunk of a file, the rest of them stays in `*.unreadable` after `resetCache` or a revocation.
- **Cause:** the erasure deletes a replaced file only if it finds an intact chunk in it. If it finds one, the orders of that file's bad pages can no longer return.
- **Why it stays:** deleting every replaced file would destroy the only copy of such orders in each format. No fix was tried.
- **Test:** "erases a replaced file whose only chunk of format 1 has the bad sector" in `log-recovery.test.ts`, which is expected to fail.
