# Java's live sync missed the office's dismissal

A lead from a model's testing of the clients, first reproduced by the test below.

## Symptom

A dismissed refusal stayed in `getRefusals` until the next change in scope. By the code, an automatic retry of `BASE_LOST` work
waited likewise; that was not run.

## Cause

The stream reports only changes of nodes. The TypeScript SDK already polled.

## Fix

`LiveSync` syncs every 15 s while the device has a refusal.

## Cost

Four syncs a minute for each such device.

## Test

`OrderRepairTest.liveSyncReceivesTheOfficesDismissals`.
