# Live sync missed a newly granted subtree

Script: `field/live_sync_wider_grants`. Found by a model's testing of the field area.

## Symptom

After a sync with a wider token, a commit in the added subtree did not arrive, in both SDKs.

## Cause

A watch stream keeps the grants of the token that opened it.

## Fix

The stream is opened again whenever the downloaded scope changes.

## What failed

Comparing tokens was rejected on paper. With a supplier that issues a new token for each call, every sync
would open a stream, and every stream requests a sync.

## Cost

One more stream and sync after each change of the scope.

## Test

`LiveSyncScopeTest`, and "automatic sync follows a subtree that a new token grants" in
`store-access.test.ts`.
