# An earlier backup command gave newer pages its own format version

Script: `backup/old_command_mislabels_backup`. Found by a model's testing of backups and upgrades.

**How it showed.** `backup` of 0.1.0 ran against upgraded nodes. That release then restored the backup with exit code 0,
and reading the tree was `INTERNAL`.

**Cause.** The nodes write the pages and the command writes the manifest's version, but neither knew the other's.

**Fix.** `BackupRequest` and `BackupResponse` carry the format version, and each side refuses another one
(`BackupFormat`). The check in the command covers a new `backup` or `restore` with earlier nodes.

**Cost.** A scheduled backup fails until its command is upgraded. Backups have format 4.

**Test.** `BackupVersionTest`.
