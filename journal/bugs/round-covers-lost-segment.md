# A round covered a segment that the store had lost

Found by `ArchiveScenario.runWithChanges`, in 4 of its first 274 seeds.

**How it showed.** The store went back to a copy that had the last manifest, but not a segment that a shard had uploaded since. Replies kept `archived: true`. A restore failed at that segment, and its last good cut lacked all later commits until the next base.

**Cause.** A round found a replaced store only by its last manifest, and trusted the segments of a leader that it had checked once.

**Fix.** A shard names its new segments. After writing the manifest, the root's leader tests that they exist, beside its read of the previous manifest. If one is missing, the round does not count.
Each connection reads the segments of the last manifest, also that of a successor, and requires a new base if one is missing.

**Rejected.** A check before the manifest's write leaves the time between the two. A check of only the newest segment misses an earlier one. Reading the segments would pass all archived bytes through one node.

**Cost.** One request without content for each segment. It runs beside a read that the round already had, so a round with one segment for each shard takes no further step. It was not measured.

**Test.** `ArchiveLocationScriptTest.confirmsNoRoundWhoseSegmentTheStoreHasLost`.
