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

## The second fix

That review was wrong. `joes` still missed "Joe’s Diner", and `Al's` listed every name with "al" and an "s". An app cannot correct this: the index holds the apostrophe,
so it would have to load every child that has the search's letters. Both SDKs now drop apostrophes and quotation marks from the searched text and from the search.
The order is unchanged, and so are the matches of a search that replaces them with spaces. Stored indexes carry a version of the folding, and older ones are built again once.
In TypeScript, a sort field that is also searched is now folded twice, which was not measured.
