# A double tap reached another control

P1, P2 and P3. Found by a model's testing of the web pages in Chromium.

## Symptom

The second tap on Place order committed a draft note, that on Show more added a product, and that on New order cancelled
the form.

## Cause

Only the outbox ignored taps after a change of layout.

## Fix

`double-tap.ts` checks every click of the app. It cancels one within 500 ms and 40 pixels of the last, if the first
control is no longer at its position. Repeated taps on one stepper button still count.

## Cost

A deliberate tap at the same position within 500 ms is ignored too.

## Test

"the second tap on …" in `app.test.ts`.

## A third tap

The interval counted from the last accepted tap, so the third of three taps 280 ms apart passed, and saved a draft note. A cancelled tap now restarts the interval.
