# A malformed dependent aborted the whole retry

`stores/malformed_dependent_aborts_retry`, found by a model's testing of the stores area.

## How it showed

An amendment replaced an insert with an `ensure`, whose node a dependent renames. The preview was empty, and the retry threw `MALFORMED`.

## Cause

An error in the replay of a dependent ended the batch, in both SDKs and in the inbox.

## Fix

Such a dependent is left out and stays a refusal. The inbox lists it as a conflict.

## Cost

None known; speed was not measured.

## Test

The vector "a retry leaves out a dependent that its amendment makes malformed", and `InboxRetryTest.listsDependentThatARedirectMakesMalformed`.
