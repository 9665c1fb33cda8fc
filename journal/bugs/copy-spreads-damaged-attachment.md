# A copy took a damaged attachment for an intact one

Found by a model, testing the area archive, with the script `damaged_backup_attachment_copied`.

**How it showed.** One byte of an attachment in a backup directory was changed. `restore --accept-loss` printed no loss, and the download failed. A later `attachments copy` from an intact backup skipped it.

**Cause.** The copy relied on the archive's encryption to detect damage, and a backup directory has none.

**Fix.** The copy hashes the parts as they pass, and writes the manifest only if the hash is right. The target then lacks the attachment, so a later copy adds it.

**Cost.** SHA-256 of all copied content. It was not measured.

**Test.** `AttachmentStoreTest.copiesNoContentThatHasLostItsHash`.
