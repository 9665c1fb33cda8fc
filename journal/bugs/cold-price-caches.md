# The first syncs of a morning loaded the price list

- **Found by:** a model, in the [run with 400,000 devices](../one-large-fleet.md#400000-devices). N51.
- **How it showed:** the p99 was 24 s, and 133 ms from second 45 on.
- **Cause:** each node filled its cache of prices inside its uploads. A miss also fetched four pages of neighbors and every changed price, on the leader's pool for downloads. One new product, or a repricing of over 1 MB, emptied the cache of every node.
- **Fix:** a miss reads only its own fields. Each node [preloads](../source-preloading.md) the rest while nobody waits, and a change evicts nothing.
- **Failed attempts:** sharing the pages between nodes, and then compressing and pacing them. Both left the loads in the first syncs.
- **Cost:** every node holds all prices, also if its reps order few. With a rule for copies, an idle node makes two calls every 15 s.
- **Test:** `ColdSourcesScriptTest`, `CachedSourcesTest`, `SourceCacheTest`.
