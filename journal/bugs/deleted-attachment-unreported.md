# A restore did not report a deleted attachment, and a promotion checked only after the seal

Found by a model, reading its fixes in the area archive.

**How it showed.** After the manifest of an attachment was deleted from the archive, `restore` and `--verify-only` exited with 0. `cluster promote` stopped the first cluster before it read any attachment.

**Cause.** The manifest was the only record of a confirmation, and the tree has a value before its content is uploaded.

**Fix.** A node writes an empty receipt into another directory of the store before it confirms an upload. A verification, a backup and a copy report each receipt without a manifest. An erasure deletes the receipt first.
A node that restarts with another location copies the receipts there, so that a restore fails until `attachments copy` has run.
A promotion checks the attachments last before the seal, as a restore does.

**Left.** A store that loses both objects, because it is emptied or goes back to an earlier copy, shows no loss once the cluster has repaired the log. Neither does a new location before a restarted node has copied the receipts.
Uploads before cluster version 1 have no receipt, because an erasure of release 0.4.0 would leave it behind.

**Not built.** A receipt in the replicated state would cover those cases. It needs a log entry for each upload, a record in bases and segments, and its removal by erasures.
A count would be cheaper, but repeated uploads and erasures make it inexact.

**Cost.** One more write for each upload, and up to three more listings for each node with attachments in a check or a copy. After a move, each node lists all receipts once. A promotion takes as long as reading all attachments, unless it has `--accept-loss`. Nothing was measured.

**Test.** `AttachmentStoreTest.reportsAConfirmedUploadWhoseManifestIsMissingUntilItIsErased` and `AttachmentRestoreTest.findsADamagedOrDeletedAttachmentBeforeTheSeal`.
`ArchiveLocationTest.reportsTheAttachmentsThatAMoveHasLeftBehind` covers a move, and `reportsTheAttachmentsOfAnEmptiedArchive` is expected to fail.
