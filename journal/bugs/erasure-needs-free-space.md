# A full TypeScript store could not erase, and lost its reserve to other programs

N69 and a part of N42. Both were known issues.

## Symptom

Without the space for a copy of the outbox and its attachments, an erasure stayed pending and `resetCache` failed. Beside a program that keeps filling the disk, saves failed after a few dozen orders.

## Cause

The erasure copied all records into a new database, because SQLite leaves copies of moved rows in the unused part of a page. A save released a block of the reserve, used a few pages of it, and left the rest.

## Fix

If the copy does not fit, the erasure zeroes those unused parts in place, and deletes the journal. A save that has released a block adds 96 KiB of free pages to the database.

## Cost

The erasure in place leaves the file's size, and Expo cannot sync it. A save that releases a block makes a second commit. A browser still leaves the rest of a block to the origin's other data.

## Test

"erases deleted records without the space for a copy of the others" and "saves orders while another program keeps taking all free space" in `store-recovery.test.ts`.
