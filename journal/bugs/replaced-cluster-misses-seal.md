# A replaced cluster went on serving

Found by a model, testing the archive, with the scripts `archive/sealed_cluster_serves_again` and `archive/seal_unnoticed_without_root`.

**How it showed.** Old nodes that returned after the retention committed orders beside their successor. So did the other shards while the root's was down.

**Cause.** The retention deleted the seal with its epoch, and only the root's leader looked for it.

**Fix.** The header and the seal of an expired epoch stay. Where 0.4.0 has deleted them, the origin of a restore to the latest cut counts as the seal. Each shard's leader reads the next manifests every 10 s, from the number that the last fence has told it.

**Failed attempt.** Asking the root's leader first, and the store only without an answer. An idle cluster then made calls, which `OfficeMessageScriptTest` forbids.

**Cost.** Two small objects for each epoch, and one or two reads of the store for each shard every 10 s.

**Test.** `BaseBackupScriptTest.stopsAClusterThatReturnsAfterItsEpochHasExpired`, `ArchiveFenceScriptTest.stopsAlsoIfTheRootsLeaderCannotReadTheArchive`.
