# A replaced edit offered to overwrite its successor

P5. Found by a model's testing of the web pages in Chromium.

## Symptom

After the rep sent the second of two refused edits again, the first card showed that value as another rep's.

## Cause

Nothing related two refusals of one field.

## Fix

Saving or resending an edit dismisses the rep's earlier refused edits of that field. These are separate transactions, so
a crash between them leaves the card, and so does a retry by the office. Such a card says that the value which refused it has been replaced since.

## Cost

None is expected. It was not measured.

## Test

"sending the second edit of a field again removes the card of the first" and "a refused edit does not attribute a later value to the change that refused it" in `app.test.ts`.
