# Old disks from before a split went on serving

Found by a model, from a lead of a test of the area archive.

**How it showed.** All nodes started on copies of their disks from before a split, and only the new shard had committed since. The cluster served without those commits, and its next manifest omitted that shard.

**Cause.** A round compared only the positions of the shards that the cluster has.

**Fix.** A fence names the shard's last key in the last manifest. A range never grows, so a confirmed leader with a larger one is an old copy, and the cluster stops.

**Cost.** Nine bytes in each fence. Old copies stop also if the new shard has no commit.

**Test.** `ArchiveFenceScriptTest.stopsOnOldCopiesFromBeforeASplit`.
