# A retry committed a revoked device's work without its attachments

Script: `tablets/revoked_device_loses_attachments`. Found by a model, testing the area tablets.

## Symptom

The office retried a revoked rep's visit. It committed, its signature had no content, and nothing said so.

## Cause

A revoked subject's sync is kept for review, and its uploads of attachments fail. A retry assumed that the content follows, as it does for any other refusal.

## Fix

The replay lists the conflict `ATTACHMENT_MISSING` for each operation of a revoked author whose attachment the store lacks, also in a dependent.
The office skips it, or consents to the value. The device keeps the content, and uploads it after a reinstatement. A bulk retry already leaves revoked authors out.

The script required the content to arrive during the revocation, so `experiments/script-corrections/losses.patch` makes it require the conflict, and the content after a reinstatement.

## What failed

Admitting a revoked subject on the upload route. It breaks the promise that each of its requests fails, and lets a stolen device fill the archive.

## Cost

A retry of work with attachments makes one more call to the home shard. For a revoked author it lists one directory of the store for each attachment, and fails while the store is down. Neither was measured.

## Test

`AttachmentTest.retryNeedsConsentToContentThatARevokedAuthorCannotUpload`.
