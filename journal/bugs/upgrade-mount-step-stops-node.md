# The upgrade steps omitted moving the files before the remount

- **Found by:** a model's testing of the operator's tools, with `upgrade_mount_step_stops_node`.
- **How it showed:** the node refused to start with "has files but no identity.json". Nothing was lost.
- **Cause:** the manual of 0.2.0 mounts the disk at `/var/lib/nomadtree`. Mounted one level lower, its state is in `data/data`.
- **Fix:** step 4 of the changelog says which files to move.
- **Cost:** none.
- **Tests:** none in the suite, since only a document changed. The script was rerun with the new steps, and with renames in place of mounts.

A second model's testing reran the new steps on a directory of 0.2.0, also with renames, and the node started.
