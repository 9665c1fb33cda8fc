# A restore left out an epoch that had no manifest

Found by models, with seed 10 of `LostMajorityScenarioTest`.

**How it showed.** A restored cluster lost the root's shard before its first round. The next restore did not replay the orders that the other shards had uploaded. No reply had called them archived.

**Cause.** An epoch counted only from its first manifest on.

**Fix.** The tail follows the seals, and has the segments of each such epoch that began at the latest cut.

**Cost.** A few requests for each plan.

**Test.** `RestorePlanScriptTest.replaysAnEpochThatHasSegmentsButNoManifest`.
