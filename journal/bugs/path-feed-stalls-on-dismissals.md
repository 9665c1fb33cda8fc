# A feed with a path did not get past dismissals

- **Found by:** a model, testing faults. Script `faults/path_feed_stalls_on_dismissals`.
- **How it showed:** with 40 ms between the nodes and 1,000 dismissals in `/east`, the feed of `/west` printed nothing in 100 s. The command timed out after 90 s, and asked for the same page again.
- **Cause:** a dismissal belongs to the subtrees of what it dismisses. The formatter read that transaction and then its ancestors for one event at a time, and a page had no time limit.
- **Fix:** it reads up to 256 of them, 16 at a time and about 1 MiB in all, and their ancestors together. Each of the three stages that can call the shards for a single event ends the page after 5 s, with at least one event covered.
  That also bounds pages of merges, of recomputed values and of moved ancestors, whose calls are still consecutive.
- **Rejected:** one time limit for the page. A slow first stage would leave the later ones time for one event only.
- **Cost:** a page can have fewer events than its `limit`, with `hasMore`. A single event is never divided.
- **Test:** `FeedPagingScriptTest`. It has no case of slow merges.
