# Release 0.4.0 restored a backup that it cannot read

Found by a model, testing upgrades, with the script `earlier_release_accepts_later_backup`.

**How it showed.** A backup of a finalized cluster was restored by 0.4.0 without a warning. The retry of a stored delete then failed.

**Cause.** Stored transactions gained fields, and neither a backup nor an archive stated the cluster version.

**Fix.** From cluster version 1 on, a backup has format 6 and a manifest of the archive has format 2. The nodes refuse a `backup` of 0.4.0, and the commands refuse to load such a source into nodes of 0.4.0.
The requests keep format 5, so that the commands work during a rolling upgrade.

**Cost.** A standby must be upgraded before its source is finalized. `cluster salvage` of 0.4.0 is not refused.

**Test.** `ArchiveFenceScriptTest.keepsRelease040FromItsArchiveAndItsBackups`.
