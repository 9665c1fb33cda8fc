# A price changed silently in a draft

P7. Found by a model's testing of the web pages in Chromium.

## Symptom

The total changed while the rep entered an order.

## Cause

The draft had no price to compare with.

## Fix

Each line keeps the price of its first input, and the form reports a difference beside the total. Several
differences are listed at the end of the form, and only counted beside the total.

## Cost

None is expected. It was not measured.

## Test

"a draft outlasts its account, and reports a changed price" in `app.test.ts`.

## A removed product

Its warning was at the top of the form, off a phone's screen, and the order committed without the line. A warning beside the button can still be missed, so the form now
blocks the order until the rep removes the line.
