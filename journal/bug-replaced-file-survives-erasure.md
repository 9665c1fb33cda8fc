# A replaced file of format 1 can survive an erasure

Open. Found by a second model's review of [the recovery of pages](bug-unreadable-page-loses-orders.md), which caused it. It was shown only by its test, with mocked read errors.

- **Symptom:** SDK 0.1.0 kept downloaded data in LevelDB. If a bad sector cuts each such chunk of a file, the rest of them stays in `*.unreadable` after `resetCache` or a revocation.
- **Cause:** the erasure deletes a replaced file only if it finds an intact chunk in it. If it finds one, the orders of that file's bad pages can no longer return.
- **Why it stays:** deleting every replaced file would destroy the only copy of such orders in each format. An unreadable page can hold both a chunk and an order,
  and so can the bytes after it, which have no key. Until it is readable, an erasure can only keep both or destroy both. No fix was tried.
- **Test:** "erases a replaced file whose only chunk of format 1 has the bad sector" in `log-recovery.test.ts`, which is expected to fail.
  So is "keeps the unreadable entry of a replaced file that has a chunk of format 1". That loss also showed on real processes (`replaced_erasure`), where a placeholder reported it.
