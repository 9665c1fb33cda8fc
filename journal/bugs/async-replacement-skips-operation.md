# An asynchronous replacement dropped its operation

`stores/async_replacement_skips_operation`, found by a model's testing of the stores area.

## How it showed

A TypeScript retry with an `async` replacement committed an order without its stock decrement.

## Cause

Only `transact` and `read` checked that their callback had returned no promise.

## Fix

Replacements and `append` have the same check, and fail with `MALFORMED`.

## Cost

None known; speed was not measured.

## Test

`web/sdk/test/retry.test.ts`.
