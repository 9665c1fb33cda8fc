# One open with missing files erased a browser's outbox

Script: `tablets/missing_blob_files_erase_outbox`. Found by a model, testing the area tablets.

## Symptom

Chromium's directory of large values was missing during one open. All 20 unsent orders were gone for good.

## Cause

Both copies of the records' key were files in that directory, and the open cleared all records if it could read neither. Three other places also took an
unreadable value for a missing one: a placeholder overwrote a large order, the migration dropped one and erased its database, and a failed read of the
state or of the attachments' index started their recovery.

## Fix

- The key has a third copy in the origin's private file system, so that fault no longer reaches it.
- If no copy is readable, opens fail for ten minutes, as in a directory. The store then continues under a new generation of keys, and keeps the former values.
- An unreadable record keeps its value, and later writes go to another key. The recovery of placeholders reads the kept values.
- The replacement of the key keeps the former key while a value is unreadable, and the migration keeps the former database.
- Above the storage, a failed read throws. Only a storage can decide that a record is lost, because only it can keep the bytes.

## Rejected

| Option | Why not |
|---|---|
| No encryption of the outbox, or its key beside the records | Chromium's LevelDB keeps deleted values, so an [erasure](../browser-erasure.md) would leave them readable. A key that an erasure can destroy can also be lost |
| Failing each open until the key returns | A permanent loss would leave the rep unable to take orders |
| Moving an unreadable value to another key | IndexedDB has to read a value to move it |

## Cost

Each connection reads one more file, which was not measured. After a key has been unreadable for over ten minutes, the recovered transactions lack the content of their
attachments: its bytes stay, but nothing reads them.

## Test

`browser-missing-files.test.ts`.
