# State that never shrinks

K35. Found by a model's reading. The [token endings](k35-token-endings.md) are fixed. The rest is **open**; no fix was attempted.

- The ID filter's hashes stay on disk: 40,000 bytes after all of 10,000 keys were deleted. By reading, their memory is
  bounded by `KeyFilter.Pool`; a filter that does not fit is not loaded, and lookups go to RocksDB.
  Test, expected to fail: `KeyFilterTest.freesTheHashesOfDeletedKeys`.
- The indexes and filters of flushed files are outside the budget. By reading, their number is bounded, because a flush
  waits above 32 sorted runs. [The soak](../soak-verdict.md) has the resident memory.
