# An attachment whose transaction was lost stayed pending for ever

Found by a model, while it audited the deletions of both stores.

## Symptom

A store lost an unsent transaction together with its ID, and kept its photo. The photo stayed pending, also after the rep had attached it again and that had uploaded.

## Cause

The server defers the content of a transaction that it does not know, and the device deletes content only on proof.

## Fix

Both SDKs delete such a copy once the server has confirmed the same content for another transaction. An entry that a placeholder stands for is not affected, because the office's dismissal ends it.

Content that nobody attaches again stays pending, and no fix is possible. The server stores content only for a transaction that writes its value, and the device no longer knows the operations.
To delete it would lose the only copy, and to hide it from the list would keep the app from offering it.

## Cost

None on the path of an ordinary upload.

## Test

`AttachmentOutboxTest.keepsTheContentOfALostTransactionUntilItIsAttachedAgain`, and the same case in `attachments.test.ts`.
