# Attachments took the orders' space, and could not give it back

Scripts: `tablets/attachment_takes_order_reserve`, `tablets/uploaded_attachments_never_freed`, `tablets/full_disk_blocks_attachments` and `tablets/unmigrated_store_rejects_saves`, and the browser's part of N69. Found by a model, testing the area tablets.

## Symptom

In TypeScript, four photos left the reserve room for 161 orders, and uploaded photos were never deleted from a disk with less free space than their size. A full Java store uploaded only its smallest photo.
Two tabs of an unmigrated store filled the quota.

## Cause

A write with content counted as any save. One transaction deleted all content, and SQLite journals each page that it clears. A browser's erasure rewrote 8 MiB at a time. Java wrote an upload's record without the reserve.
Each connection repeated a migration that did not fit, and disconnected the other tab.

## Fix

A write with content first fills the reserve, and releases none of it. Deletions and the browser's rewrites take two chunks at a time. Java's record uses the reserve. While a tab uses the unmigrated store, only an erasure repeats the migration.

## Cost

On a full disk a transaction with an attachment fails in TypeScript, as it did in Java. Deleting content takes one synced write for each 512 KiB, during which saves wait.

## Test

`store-recovery.test.ts`, and the sign-out in the app's `full-storage.test.ts`.
