# A restore lacked attachments and exited with 0

Found by a model, testing the archive, with the scripts `archive/same_bucket_name_skips_attachments` and `archive/backup_without_attachments_verifies`.

**How it showed.** A restore into a bucket of the same name on another server copied no attachment. A backup that had lost a file passed `--verify-only`.

**Cause.** The text of two locations was taken for their identity. A backup had no list of its attachments.

**Fix.** The copy is skipped only if the source has the header that the restored cluster has just written. A backup lists its objects, and a restore checks the list before it begins.

**Cost.** A copy to another store begins 3 s later. Release 0.4.0 refuses a manifest with the list, so a backup has none until the upgrade is finalized.

**Test.** `AttachmentRestoreTest.copiesToAnotherStoreWithTheSameLocation` and `refusesABackupThatLacksAnAttachment`.
