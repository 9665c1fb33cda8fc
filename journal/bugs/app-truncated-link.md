# A truncated link replaced a working token

P11. Found by a model's testing of the web pages in Chromium.

## Symptom

The app then said that the sign-in had expired.

## Cause

A token was stored as soon as its subject could be read.

## Fix

A token replaces a sign-in only if the node does not reject it. Without an answer, its signature must be as long as that
of the stored token.

## Cost

Replacing a sign-in takes one request, with a timeout of 5 seconds.

## Test

"a truncated link keeps the token" in `app.test.ts`.
