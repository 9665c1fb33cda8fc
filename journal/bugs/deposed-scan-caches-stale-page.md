# A deposed leader's scan revalidated an outdated page

Script: `core/deposed_scan_caches_stale_page`. Found by a model's testing of the core server, from a lead in the testing of downloads.

**How it showed.** A leader was paused with a first sync in its queue, and its successor split the price list off. Once the first node led the
new shard, each new device got 150 old prices in a complete sync.

**Cause.** The queued scan ran after its replica had deleted the partition. Its reply was discarded, but it had found no change records, and so raised
the watermark of a page in the node's `StepCache`, which all shards and terms shared.

**Fix.** Each key of that cache names the term of the leader whose scan made it. A split waits for the scans of its own term.

**Cost.** A node that leads a shard again starts with no cached steps. That was not timed.

**Test.** `SharedPageScriptTest.usesNoPageOfAnEarlierTermOfTheSameLeader`. It checks the rule; only the script has the race.
