# An erasure's report omitted copies that the cluster cannot reach

- **Found by:** a model, testing the areas upgrade, reports and privacy, with `erasure_misses_earlier_merge`, `erasure_versioned_bucket` and `restore_forgets_pending_store`.
- **Symptom:** the state was `erased` and `notCovered` was empty, while the value was readable in a duplicate that release 0.2.0 had merged, in a bucket's noncurrent versions, or on a tablet that had first synced after a restore's cut.
- **Cause:** the absence of a record was taken for the absence of a copy: of a mark on the survivor, of an object in a listing, and of a store's record.
- **Fix:** the report lists each. `DuplicateFinder` reads a shard's tombstones once, and stores the merged nodes. The completion asks whether the store keeps versions. The seal stores the 100 newest stores in the erasure, which outlasts a restore.
- **Rejected:** a scan of the tombstones in each erasure, which would evict the caches of every cluster for the sake of data from before 0.3.0.
- **Cost:** a cluster's first erasure reads every header, which was not measured. Each erasure stores about 4 KB more.
- **Test:** `ErasureLinkScriptTest` and `ErasureRestoreScriptTest.listsAStoreWhoseRecordIsLostUntilItSyncs`.
