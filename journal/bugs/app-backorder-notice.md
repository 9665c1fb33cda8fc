# A product without a stock node gave no notice

P10. Found by a model's testing of the web pages in Chromium.

## Symptom

The order committed with a backorder, and without the documented notice.

## Cause

Notices looked only at fallbacks, and this backorder is a plain `set`.

## Fix

`describeFallbacks` also lists such a `set`.

## Cost

None is expected. It was not measured.

## Test

"users' text stays text on every page" in `app.test.ts`.
