# Saved orders could not be uploaded at the browser's quota

Script: `stores/exceeded_quota_blocks_upload`. Found by a model's testing of the stores area.

## Symptom

Of 2,000 orders saved at the quota, 890 never reached the server.

## Cause

Each verdict rewrote its transaction, for which the saves had left no space.

## Fix

That of [the full disk](full-disk-blocks-upload.md).

## What failed

With a reserve of 4.5 MiB, all orders reached the server, but the verdicts fit in only one of two runs.
Chromium charged about 700 bytes for each. The reserve is now 6 MiB, of which a download may take 1.5 MiB.

## Cost

As described there.

## Test

`store-recovery.test.ts`, which runs the same records and reserve on a directory.
