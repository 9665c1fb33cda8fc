# A large or full TypeScript store was never repaired

Scripts: `tablets/large_store_never_repaired` and `tablets/damaged_page_hides_attachment`, and a part of N41. Found by a model, testing the area tablets.

## Symptom

With over 2 GiB of attachments and one damaged page, each open failed. A page that held the attachments' index and a first chunk made that attachment vanish without a report.

## Cause

The repair read the whole file into memory, and needed as much disk space again. The index was rebuilt only from attachments with a readable first chunk.
The audit found three more ways to lose data: the repair ignored pages that failed only in its last read, no chunk ever returned from a bad sector that had recovered, and a listing that failed with `ENOENT`
made the open replace the database with an empty one.

## Fix

The repair scans the file in blocks of 128 KiB, and keeps only positions. It copies no attachments: the former file stays, and serves their reads, until they are released or an erasure copies them.
A value without content is listed as damaged. A listing counts only if it has the lock file.

## Cost

After a repair, each open scans the former file while that exists. Its space returns only at an open or an erasure.

## Test

"repairs a store whose attachments do not fit twice" in `store-recovery.test.ts`, "keeps a photo in a bad sector" in `bad-sectors.test.ts`, `attachments.test.ts` and `fault-sweep.test.ts`. No test in the project has a file of over 2 GiB.
