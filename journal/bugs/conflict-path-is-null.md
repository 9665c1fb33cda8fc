# A conflicting operation had no path

No script, found by a model's testing of the office area.

## How it showed

`conflictOperation.path` was null for an account's first order.

## Cause

The path was taken from before the commit, when its container did not exist.

## Fix

If there is none, it is taken from after the commit.

## Cost

None known; speed was not measured.

## Test

`InboxRetryTest.listsPathOfConflictWhoseTransactionCreatedTheParent`.
