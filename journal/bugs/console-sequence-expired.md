# The console did not repeat a revocation after `SEQUENCE_EXPIRED`

A lead from a model's testing of the clients, first reproduced by the test below.

## Symptom

The console showed the error, and the device was not revoked. Such a request can also have run on some shards only.

## Cause

It sent the request once. The protocol requires a repetition with a new sequence.

## Fix

`sendDeviceUpdate` makes up to 20 attempts, as the command line does.

## Cost

None is expected. It was not measured.

## Test

"repeats a revocation whose sequence has expired" in `console.test.ts`.

A second model's testing expired the sequences of a revocation, a reinstatement and a retirement one to three times, in Chromium against three nodes. Each took effect.
After 20 expiries the console showed the error, and the device was not revoked.
