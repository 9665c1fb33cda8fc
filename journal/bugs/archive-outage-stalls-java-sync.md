# An outage of the archive made each Java sync take its whole timeout

Script: `archive_outage_stalls_java_sync`. Found by a model, testing the device stores before release 0.5.0.

## Symptom

A device held the photo of retried work, and the office had erased an unrelated field. While the archive was down, each sync took its timeout of 25 s instead of 0.1 s.

## Cause

A sync [asks the server](erasure-releases-other-attachments.md) whether an erasure covers the attachments of resolved work. The Java SDK repeated that request after each
transient error. A node also rejects it while other syncs are queued, so a storm would have the same effect; that was not run.

## Fix

The request has one attempt, as in TypeScript and like the other requests of an erasure. The next sync gets the notice again.

## Cost

After one failure, the store acknowledges the erasure a sync later.

## Test

`AttachmentOutboxTest.leavesAnErasureToTheNextSyncWhileTheArchiveIsDown`.
