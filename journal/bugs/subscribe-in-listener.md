# A listener that subscribed made live sync run without end

Found by a model's review of the device stores.

## Symptom

A Java listener called `subscribe` with unchanged paths after each download. An idle device then synced 269 times
in 5 s, against twice on 0.2.0.

## Cause

The [fix for new subscriptions](live-sync-subscribe.md) published `SUBSCRIPTIONS_CHANGED` for every call.

## Fix

It is published only if the list differs. TypeScript's automatic sync compares the lists already.

## Cost

None.

## Test

`ListenerTest.reportsNoChangeForUnchangedSubscriptions`.
