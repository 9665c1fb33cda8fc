# Back lost the search and the page

C9. Found by a model's testing of the web pages in Chromium.

## Symptom

Back showed the whole inbox, or page 1.

## Cause

They were component state.

## Fix

The address holds the search and the cursors of all three listings.

## Cost

None is expected. It was not measured.

## Test

"Back restores the search and the page" in `console.test.ts`.
