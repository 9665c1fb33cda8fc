# Attachments and LevelDB files that returned after an outage were not read

Found by a model, reading its fixes in the area tablets.

## Symptom

- If no copy of a browser's key was readable for ten minutes, the store continued as a new one. When the key returned, its orders did too, but no attachment was uploaded.
- A LevelDB file of SDK 0.3.0 that was missing during the migration was deleted, unread, by the first open after its return.

## Cause

The recovery read only the former entries, and not the former index of attachments. Each open deleted all files with LevelDB's names, because a kill can interrupt that deletion.

## Fix

The recovery also copies each readable attachment of a former index into the store, and then deletes the former copy. If its transaction was recovered under a new home key, the upload names that.

The migration writes the names of the files that it has found. An open deletes those, and keeps any other log or table as a replaced file, in which the recovery finds its orders.

## Cost

The copy needs the space of one attachment. A migration writes one more small file.

## Test

"uploads the photos of a committed and of a pending order once their key returns" in `browser-missing-files.test.ts`, and "keeps the orders of a log that was missing during the migration" in `level-migration.test.ts`.
