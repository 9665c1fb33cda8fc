# The log repeated the store's flushes, and a download ignored a partial tail

- **Found by:** a model, profiling the storm of release 0.3.0 beside the current code.
- **How it showed:** the storm was 4 to 17% slower than in 0.3.0, with more compaction and more gets.
- **Cause, fix and figures:** see [the entry](../storm-regression.md). The archive's queue fills the write buffers earlier, which remains.
- **Cost:** none measured. The log keeps the same segments.
- **Test:** `LogTruncationTest`, `ChangeLogTest`, `BufferedStoreTest.flushConditionHoldsOnceTheEarlierWritesAreInAFile`.
