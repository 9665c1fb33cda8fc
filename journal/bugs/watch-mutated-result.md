# A live query missed a change after its result was modified

Script: `field/watch_mutated_result`. Found by a model's testing of the field area.

## Symptom

An application edited the delivered object and saved that edit. The listener was not called.

## Cause

Both SDKs compared the new result with the object that the listener had.

## Fix

TypeScript compares [snapshots](watch-comparison-rejects-saved-order.md). Java cannot copy an
arbitrary result, so it runs the query a second time on the same view, for the listener.

## Cost

A Java live query runs twice when its result changes. It was not measured.

## Test

`ListenerTest` and `listeners.test.ts`.
