# Two runs of one restore stopped the restored cluster

Found by a model, testing the archive, with the script `archive/overlapping_restores_stop_cluster`.

**How it showed.** A stalled `restore` was run again, and then went on. It exited with 0, and the new cluster stopped for good.

**Cause.** Each run sealed the archive for a random epoch before the cluster had stored one, so the second run sealed the epoch of the first.

**Fix.** The root's shard of the new cluster stores the first proposal, and every run seals for that epoch.

**Cost.** One log entry.

**Test.** `RestorePlanScriptTest.letsOverlappingRunsSealForOneEpoch`.
