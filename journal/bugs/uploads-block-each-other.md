# One failure stopped all uploads of attachments

Scripts: `tablets/failed_download_blocks_attachments` and `tablets/upload_only_skips_confirmation`. Found by a model, testing the area tablets.

## Symptom

Automatic sync uploaded no photo while a download did not fit. One rejected attachment stopped all larger ones. After a restore, a device that only uploaded had nothing confirmed again.

## Cause

Uploads started only after a complete sync, and the first exception ended their loop. A confirmation was compared with the replica's epoch, which only a download changes.

## Fix

Uploads start after each sync. The loop throws its first failure at its end. A confirmation counts in the newest epoch that the store knows.

## Cost

None was measured.

## Test

`attachments.test.ts` and `AttachmentOutboxTest`.
