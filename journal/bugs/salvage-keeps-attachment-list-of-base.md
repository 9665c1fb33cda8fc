# A salvage on a base could not be restored

- **Found by:** `LostMajorityTest.salvageNeedsABackupIfNoReplicaOfAShardSurvives`, which is its test, after backups had got a list of their attachments.
- **Cause:** the salvage copied its base's manifest, with that list and the base's format version, but not the list's file.
- **Fix:** it takes only the base's position, and states today's format without attachments. It costs nothing.
