# A retry held all of its dependents at once

Found by reading.

## How it showed

An account was refused, and with it the photos inserted below it. Retrying it from the office ended the node that
got the request.

## Cause

`InboxRetry` loaded every dependent with its values, and replayed all of them in one draft.

## Fix

It lists them without their operations, and replays and uploads them in batches of 16 MiB.

## Cost

A dry run lists only the conflicts of the first batch, and each dependent takes one more call. Speed was not
measured.

## Test

`SmallHeapTest.retryCommitsDependentsThatExceedHeap`.
