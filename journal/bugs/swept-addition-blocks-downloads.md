# A swept addition failed every later download

- **Found by:** a model, testing the storage and read paths. Script `engine/swept_addition_blocks_downloads`.
- **How it showed:** each incremental sync of a scope ended in an internal error.
- **Cause:** a sweep dropped the partition's rows, but not its summary and its change tail. The summary was extended from the tail, which still had an addition whose result the index had lost.
- **Fix:** whatever replaces a partition's records drops all three. A read that a sweep overtakes fails with `UNAVAILABLE`, and is repeated.
- **Cost:** the next download after a sweep builds the partition's summary again.
- **Test:** `TreeStoreTest.extendsNoSummaryWithAnAdditionThatIsSwept`.
