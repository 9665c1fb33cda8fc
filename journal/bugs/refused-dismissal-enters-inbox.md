# A late dismissal put resolved work back into the inbox

`office/refused_dismissal_enters_inbox`, found by a model's testing of the office area.

## How it showed

The office retried an order, and the rep dismissed it before her next sync. The refused dismissal was a new entry, with the order's business key.

## Cause

Every failed transaction without a `first_attempt` counted as unresolved work.

## Fix

A dismissal is no work, for the server's listing and for both SDKs. That also hides the entries of earlier releases. Giving it a `first_attempt` was
rejected: a failed dismissal would have replaced the work as its latest attempt.

## Cost

Its key stays in the index of unresolved work, and each listing skips it. Speed was not measured.

## Test

`InboxRetryTest.listsNoDismissalThatAnotherResolutionPreceded`, and `web/sdk/test/retry.test.ts`.
