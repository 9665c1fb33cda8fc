# Partly lost work had no card

Found by a model's reading of the fix in `app-contradictory-cards.md`. It was not reproduced with a forced rejoin.

## Symptom

The app left out a `PARTLY_LOST` order or note whose node had survived.

## Cause

A committed node was taken as proof that the office had retried the work.

## Fix

`listFailedWork` always lists that verdict, and the account's banner says "partly lost".

## Cost

None is expected. It was not measured.

## Test

`web/app/test/work.test.ts`, with a substituted verdict.
