# Devices deleted attachments while the archive was off

Found by a model, testing the area archive, with the script `backups_without_archive_release_photos`.

**How it showed.** The store was lost, and the operator turned the archive off and took two backups, which have no attachments. Both SDKs then deleted the last copies.

**Cause.** Devices release attachments by the backup horizon. A backup without an archive raises that too, and so does the resend period of 30 days. Neither says anything about attachments.

**Fix.** If the cluster has had an archive, and that is off, fails or needs a base, such a horizon comes with an equal `attachment_gap` in the same update. Devices then keep the content, and have it confirmed again.

**Not chosen.** One gap when the root's leader starts without an archive: during a rolling restart, other nodes still confirm uploads after it. A separate horizon for attachments in `SyncEnd` is more direct, but changes the protocol and both SDKs.

**Left.** It needs cluster version 1. `deleteStoredAttachments` still deletes what was confirmed above the gap. The resend period trusts an archive whose loss the leader has not noticed yet.

**Cost.** While the archive is off, those attachments are pending, so `uploadAttachments` fails with `UNSUPPORTED_VERSION`. Each erasure sweeps the attachments again after a new gap. Neither was measured.

**Test.** `AttachmentGapScriptTest`.
