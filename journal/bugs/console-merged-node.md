# A merged or moved node looked deleted or absent

C7. Found by a model's testing of the web pages in Chromium.

## Symptom

A merged account said "deleted by". Before a move, the new path said only that it did not exist.

## Cause

A history reports a merge as a deletion, and the page did not look for the node by its ID.

## Fix

The page reads the ending transaction and names the survivor. For a moved node it links to the path of that time, with
the time.

## Cost

None is expected. It was not measured.

## Test

"names the survivor of a merge, and the earlier path of a moved node" in `console.test.ts`.
