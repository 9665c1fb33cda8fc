# A JSON request listed all children of a node

- **Found by:** a model, testing limits. Script `limits/expect_children_exhausts_heap`.
- **How it showed:** one `expectChildren` on a node with 4 million children ended a node of 1 GiB with `OutOfMemoryError`.
- **Cause:** `SnapshotTree` kept the position of every child that it listed. The request's reservation is capped at 128 MB, but the listing was not. By reading, the subtrees of deletes had a limit each, and none in all.
- **Fix:** a snapshot counts each position as it arrives. Past 32 MiB of listed children the request gets `LIMIT_EXCEEDED`. Past 16 MiB of subtrees, a delete observes only its node and one child, and the history decides, so it still commits.
- **Cost:** a JSON `expectChildren` on over about 500,000 children is refused. With 1 million it had committed after 34 s, with the default heap. Late deletes of a very large request are reported as unobserved.
- **Test:** `ManyChildrenScriptTest`.
