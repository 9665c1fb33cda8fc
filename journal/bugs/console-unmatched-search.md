# A misspelled search looked like a result

C8. Found by a model's testing of the web pages in Chromium.

## Symptom

The pages said "No such transaction has arrived" and "Revoked".

## Cause

Neither message said that names are matched exactly.

## Fix

The search names what it did not match. Revoking an unlisted subject stays possible, since its token can write, but the
question and the result say that no such device has downloaded.

## Cost

None is expected. It was not measured.

## Test

"lets the support role find an order of any verdict, and change nothing", "revokes a device that has never downloaded"
in `console.test.ts`.
