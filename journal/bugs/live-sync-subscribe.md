# LiveSync ignored `subscribe` and `resetCache`

Script: `field/live_sync_subscribe`. Found by a model's testing of the field area.

## Symptom

In Java, an added subscription, or a reset replica, stayed empty for the 45 s observed.

## Cause

`subscribe` published no change, and `CACHE_RESET` requested no sync.

## Fix

`subscribe` publishes the new cause `SUBSCRIPTIONS_CHANGED`, and both request a sync.

## Cost

`ChangeCause` has one more constant.

## Test

`LiveSyncScopeTest`.
