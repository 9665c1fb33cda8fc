# Any erasure deleted the device's copies of retried attachments

Script: `tablets/erasure_releases_retried_attachment`. Found by a model, testing the area tablets.

## Symptom

After an unrelated erasure and a restore without the former archive, the photo of a retried visit was lost.

## Cause

Only the server knows where a retry has put a value, so both SDKs deleted all stored attachments of resolved work at each erasure.

## Fix

Before it acknowledges an erasure, the device asks the server about each such attachment, with an upload request without content. It deletes those that are `unused`.

## Cost

One request for each attachment of resolved work, at each erasure. While the archive is down, such a device does not acknowledge.

## Test

`AttachmentOutboxTest.deletesTheContentOfResolvedWorkOnlyIfAnErasureCoversIt`, and "an erasure removes the content from the store's files" in `attachments.test.ts`.
