# Price notices covered the order form

Found by a model's testing of the fix in `app-price-change.md`, in Chromium.

## Symptom

At 375 × 667, eight changed prices made the total's card 747 pixels high. It hid the quantities and Cancel.

## Cause

The sticky card had one message for each changed price.

## Fix

The card has at most one such message. Several changes are listed above it.

## Cost

None is expected. It was not measured.

## Test

"many changed prices do not cover the order form" in `app.test.ts`.
