# The rep app hid a failed sign-out and dropped photos

P11 and P12. Found by a model, testing the web pages.

## Symptom

On a full storage, a sign-out left the accounts on the screen. A photo that did not fit, or that was taken during the save of another, was dropped without a message.

## Cause

The sign-out's promise was discarded, and its erasure [needed 8 MiB](attachments-take-order-space.md). The photo's error belonged to a page that the rep had left, and the guard against double taps ignored the second photo.

## Fix

The accounts leave the screen at once, and the sign-in page reports a failed erasure. Each photo's save has a record in `localStorage` until it succeeds, which the top bar shows.

## Cost

If the app ends between a save and the removal of its record, it reports a doubt about a saved photo.

## Test

`full-storage.test.ts`.
