# The feed ended while it withheld acknowledged commits

- **Found by:** a model, testing the areas `faults` and `workweek` (N16, N87, `faults/feed_ends_before_archived_commits`, `workweek/mirror_succeeds_while_archive_down`).
- **How it showed:** with the archive down, the feed answered `"hasMore":false`, and a nightly mirror exited with 0 and a tenth of the revenue. After a new leader of the root's shard, even archived commits were missing.
- **Cause:** `hasMore` compared the position with the archive's timestamp, and not with the latest one.
- **Fix:** it compares with the latest timestamp. If the archive has cut the page short, the node asks the shards for one verdict in the rest. A request that cannot advance because the archive is late fails with `UNAVAILABLE`.
- **Rejected:** an empty page with `"hasMore":true` for as long as the archive is down. Every consumer that reads to the end would spin without a message.
- **Cost:** one more round to the shards for a page that the archive has cut short. A waiting reader with events skips that round, so its `hasMore` can be true although nothing follows.
- **Test:** `ArchiveGateScriptTest.feedNeverEndsWhileItWithholdsACommit` and `feedEndsWithoutTheArchiveIfItWithholdsNothing`.
