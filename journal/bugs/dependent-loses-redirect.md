# A dependent lost the redirect of a failed retry

`clients/dependent_loses_redirect`, found by a model's testing of the clients area.

## How it showed

A redirected retry left out a dependent refund, and was refused. After the next retry, the order debited one account and the refund credited the other.

## Cause

A redirect existed only in the rewritten operations of the queued attempts.

## Fix

A retry stores its `redirects`, including the IDs that they changed. `RetryRedirects` applies them to each dependent that does not have them yet.
If the inbox is asked for an earlier attempt with other redirects, it replays the dependents' first attempts.

## Cost

A new field of `Transaction`, with about 46 bytes for each redirect. Speed was not measured.

## Test

The vector "a dependent gets the redirect of a failed retry that left it out" of `conformance/repair.json`, and
`InboxRetryTest.dependentsDoNotKeepTheRedirectOfAnotherAttemptThanTheNamedOne`.
