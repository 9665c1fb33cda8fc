# A read of the latest state opened every segment

- **Found by:** a model, testing the limits. Script `limits/hot_partition_read_grows_with_history`.
- **How it showed:** a first sync of 1,000 products took 0.2 to 0.3 s of CPU after 300,000 additions, and 2.2 to 2.9 s after 4 million.
- **Cause:** segments stop merging at 8 MiB, and a busy field is in all of them. Each read merged all segments whose filter had the block, so it decoded a page of each for each field.
  Validation on a new leader and each step of pruning did the same. Live references did it to listings of children, because they share the filter's entry with the edges.
- **Fix:** [a field catalog](../field-catalog.md), a cursor that opens one segment at a time, and a second filter.
- **Cost:** the leader reads each new segment of such a partition once more, and rewrites the catalog after 4 MiB. Until the upgrade is final there is no catalog, and a first sync is as slow as before.
- **Test:** `FieldCatalogTest`.
