# A typographic apostrophe found nothing

P9. Found by a model's testing of the web pages in Chromium.

## Symptom

`o’brien` did not find O'Brien's Pub.

## Cause

Folding keeps the kinds of apostrophe apart.

## Fix

In the app's two searches, apostrophes and quotation marks separate words. The SDKs' folding is unchanged, because
stored indexes depend on it. It does what `docs/queries.md` says, which now also tells an app how to match both kinds.

A model's review asked whether that leaves a bug in the SDKs. It does not: since 0.2.0 that page has listed all that a search ignores, and
punctuation is not among it. Folding it would be a new feature that changes the order and the results of existing queries.

## Cost

None is expected. It was not measured.

## Test

"a search ignores the kind of apostrophe" in `app.test.ts`.
