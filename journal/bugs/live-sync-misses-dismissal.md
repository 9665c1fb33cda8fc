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

A second model's testing ran a Java program with two refusals against a real node. Its token supplier was called twice in 32 idle seconds, and not at all in 17 s once both were dismissed.
The dismissals arrived after 14 and 15 s, and 50 orders committed without waiting for a poll.
