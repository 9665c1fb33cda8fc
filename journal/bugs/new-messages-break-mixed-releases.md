# New messages broke a cluster of 0.4.0 and 0.5.0

- **Found by:** reading the changed `.proto` files, and independently by a model that tested the rolling upgrade on real processes.
- **How it showed:** with one upgraded node, 7 of 24 orders under a `copyOf` rule got `INTERNAL`, and 17 of 24 JSON deletes were `invalid`. A later SDK's delete was `invalid` on a node of 0.4.0.
  By reading, a participant of 0.4.0 also made a changed subtree look unchanged to the delete's shortcut.
- **Cause:** three messages were changed while 0.4.0 did not yet count as released: `neighbor_pages` became zstd frames, `Delete` got `coverage`, and `SubtreeFact` got a flag whose default was the unsafe answer.
- **Fix:** the pages have a new field number, and the flag is inverted. The server writes `coverage` only at cluster version 1. The SDKs send protocol 3, which a node refuses while any node supports only version 0.
- **Cost:** mixed nodes do not prefetch prices for each other, and large JSON deletes are as slow as in 0.4.0 until the upgrade is final.
- **Open:** the map learns of a rollback within about a second. A delete from a new SDK in that time can reach the inbox as `invalid`.
- **Test:** `ClusterVersionScriptTest`. The two replies have no test in CI, which builds no earlier release.
- **A fault of the first fix:** a node that restarted before it had the first map took all nodes for release 0.4.0, so a restore into a new cluster failed (seed 4 of `ArchiveSimulationTest`). Stating its own version as supported still failed seed 12, which needed the active one. Without a map the version is now unknown, and a request that depends on it gets `UNAVAILABLE`.
