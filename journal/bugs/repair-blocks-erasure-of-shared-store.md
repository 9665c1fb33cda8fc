# A repaired store of two subjects never completed an erasure

Script: `repair_blocks_erasure_of_shared_store`. Found by a model, testing the device stores before release 0.5.0.

## Symptom

One bit changed in the `device.sqlite` of a TypeScript store with two subjects and their photos. After three syncs of each, an erasure still waited for both, and a file had the erased value.

## Cause

A repair keeps the former file as `*.damaged` for its attachments. An erasure treated that like a file with bad sectors, and copied its outbox records to an extract.
An extract with the records of two subjects is never deleted.

## Fix

A `*.damaged` file gets no extract, because the repair has read all of it and copied each intact record. A file with bad sectors still gets one, and still blocks the erasure of a shared store.

## Cost

None.

## Test

`store-recovery.test.ts`: "erases the file that a repair has kept for the attachments of two subjects".
