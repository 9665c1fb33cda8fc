# An open deleted the only copy of an attachment

Scripts: `tablets/read_error_deletes_attachment` and `tablets/lost_database_deletes_attachments`. Found by a model, testing the area tablets.

## Symptom

A Java store deleted a committed visit's photo after one `EIO` at an open, and three of four photos after the loss of `device.sqlite`.

## Cause

The record was written before the entry, so the open deleted all content that it could not match with an entry, as left by an unfinished save. A read error and a lost
outbox looked the same.

## Fix

The record is written after the entry, and so proves the save. An open deletes only content whose record does not exist, and which no entry attaches. An unreadable
attachment is listed as damaged, or makes `uploadAttachments` throw after the other uploads, and each upload reads it again. One whose entry is lost uploads under the ID in its record.

## Cost

One more sync of the directory for each attachment. Content that a crash of SDK 0.4.0 left within a save, or whose lost transaction never reached the server, stays pending.

## Test

`AttachmentOutboxTest` and `FaultSweepTest`.
