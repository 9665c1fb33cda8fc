# Devices deleted attachments that a replaced archive had lost

Found by a model, testing the area archive, with the script `replaced_archive_loses_device_copy`.

**How it showed.** The archive's volume was emptied, and the cluster repaired it with a base. Devices had nothing pending while downloads failed, and deleted the last copies after the next base.

**Cause.** A confirmation was tied only to the epoch.

**Fix.** Before a base that repairs the archive, the root's leader records a timestamp as `attachment_gap`, which travels with the backup horizon to each `SyncEnd`. Both SDKs void the confirmations up to it before they release any content.

The first attempt did so only if `complete_after` was above the last base. That missed a copy from before a base without later commits.

**Left.** It needs cluster version 1. An earlier copy of the store that lacks only attachments shows no gap.

**Not chosen.** A query for each attachment before its deletion covers that too. But the server would hash each one again, and a lost one would return only after two days.

**Cost.** After a move or a dropped queue, devices have the attachments of about two days confirmed again. It was not measured.

**Test.** `ArchiveLocationScriptTest.voidsTheConfirmationsOfAttachmentsWithTheBaseThatRepairsAnEmptiedArchive`, `AttachmentOutboxTest.uploadsAgainWhatAReplacedArchiveCanLack` and `attachments.test.ts`.
