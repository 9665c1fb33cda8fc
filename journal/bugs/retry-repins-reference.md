# A consent moved the timestamp of a pinned reference

`sdk/retry_repins_reference`, found by a model's testing of the SDK area.

## How it showed

After a retry, a line had the copied price 10, and its pinned reference resolved to 99.

## Cause

Both SDKs appended a consented operation as a new one, which pins its references at the watermark.

## Fix

`appendConsented` observes the operation again, and keeps its timestamps.

## Cost

None known; speed was not measured.

## Test

`RetryConsentTest.consentKeepsThePinnedTimestamp` in `client`, and `web/sdk/test/retry.test.ts`.
