# A listener's checked exception failed a durable save

Script: `stores/listener_error_ends_watch`. Found by a model's testing of the stores area.

## Symptom

In Java, `transact` threw although its work was pending, and the live query delivered nothing afterwards.

## Cause

`Listeners` caught only `RuntimeException`, and `LiveQuery` then never reset its count of changes.

## Fix

Every `Throwable` of a listener, or of a live query's run, goes to the thread's uncaught exception
handler.

## Cost

None is expected. It was not measured.

## Test

`ListenerTest.anErrorInAListenerFailsNoSaveAndEndsNoQuery`.
