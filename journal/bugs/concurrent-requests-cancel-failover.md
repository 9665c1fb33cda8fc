# Concurrent requests returned to a paused node

Script: `sdk/concurrent_requests_cancel_failover`. Found by a model's testing of the sdk area.

## Symptom

With a sync and two reads, all 24 trials returned to the paused one of three nodes.

## Cause

Each failed operation advanced the shared URL index, so three failures cancelled out. Java had the same
code.

## Fix

An operation advances the index only if that still selects the node which it called.

## Cost

None is expected. It was not measured.

## Test

`failover-order.test.ts` and `FailoverOrderTest`.
