# An import continued through a restore

Script: `import/import_across_restore`. Found by a model's testing of the import area.

**How it showed.** The command reported 9,000 rows and exited with 0, with 5,000 in the tree.

**Cause.** Its requests named no epoch.

**Fix.** Each request has the epoch of the first read, so the restored cluster answers `EPOCH_CHANGED`.

**Cost.** The command must be run again after a restore.

**Test.** `ImportRestoreTest`.
