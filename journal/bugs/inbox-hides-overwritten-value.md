# The inbox did not show the value that a retry overwrites

C1, found by a model's testing of the web area.

## How it showed

Two additions refused a `set`. The console showed only the last addition, and `transactions inbox` no value. A retry overwrote their sum without consent.

## Cause

The conflicting operation stood for the value, which holds only for a `set`.

## Fix

Both show the verdict's [found value](retry-overwrites-later-value.md), which is all that a retry overwrites without consent.

## Cost

None beyond that entry's.

## Test

`RetryConsentTest.listsTheSumThatARetryOverwrites`, and the consent case of `web/console/test/console.test.ts`.
