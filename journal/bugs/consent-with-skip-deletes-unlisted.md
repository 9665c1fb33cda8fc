# A consent with a new skip deleted unlisted orders

`office/consent_with_skip_deletes_unlisted`, found by a model's testing of the office area.

## How it showed

A listing showed a move that needed a skip, and a delete that discarded one empty territory. A retry with `skip`, `consent` and that
`base` also deleted the account that was no longer moved, with a committed order. An added redirect did the same.

## Cause

The server recorded a consent as a bare index. The listing applies a failing move, so its view differed from that of the retry.

## Fix

Consent by index is gone from `Amendments`. The reply's `base` has a hash of the attempt, the skips, the redirects and the listed
consent tokens. `InboxRetry` lists again, and turns indexes into tokens only if the hash is the same. Otherwise it replies with a new
listing. The command suggests no consent while an operation needs an amendment.

## Cost

A retry with consent is tried twice on one cached snapshot; the time was not measured. The reply's `base` is no longer a plain timestamp.

## Test

`RetryConsentTest.voidsConsentIfAnOperationIsSkippedAfterTheListing` and `voidsConsentIfARedirectIsAddedAfterTheListing`, in `cli`.
