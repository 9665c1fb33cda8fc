# Open: a device that never downloads keeps a withdrawn grant (K29)

Found by a model's reading.

## Symptom

A device that only uploads still adds data under a withdrawn grant, and through a merge into another territory, until its pin ends.

## Cause

Its new work has the old base, for which the pin has recorded the grant.

## Why it is open

Its requests equal those of a device that uploads an old outbox in several parts, whose orders must commit. Nothing proves when a transaction was saved.

Compare the test's device with one that saved both orders before the withdrawal, and whose first upload ended after one. The server gets the
same two requests, so it must commit both second orders or neither. A count of the pending work, or a mark on the last request, is the
device's own claim: a dishonest one overstates it, and an honest one that has not downloaded still sells to an account that it is shown.

A hash of the whole outbox in the first request would bind a device from then on. But SDK 0.2.0 sends none and its orders must commit,
so a dishonest device would send none either. It was not built.

## Test

`WithdrawnGrantScriptTest.deniesOrderThatWasSavedAfterAnUploadWithoutTheGrant` is expected to fail.
