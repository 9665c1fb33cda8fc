# The stores of 0.4.0 did not match the new formats

Found before the release by models, testing the upgrade.

## Symptom

- A TypeScript store of 0.4.0 had no downloaded data after the upgrade, so an offline rep could take no order.
- SDK 0.4.0 opened a newer Java store, and left an erased value in its stored totals.
- A browser's store that 0.4.0 had migrated counted as erased (N26).

## Cause

The replica's tables, the stored totals and the browser's header had changed without a format version or a reader for the former form.

## Fix

A replica of 0.4.0 is read and updated in place. The formats are now 4 in Java and 5 in TypeScript, which 0.4.0 refuses. A header that does not say whether its store was migrated counts as migrated.

## Rejected

Copying the replica at the first open needs its size in free space, which a full tablet lacks.

## Cost

An app cannot return to SDK 0.4.0 with its store. Such a replica keeps its slower listing until a whole download. Every browser store that 0.4.0 created stays pending in an erasure until it is retired.

## Test

"reads and updates the replica of release 0.4.0 in place" in `sqlite-replica.test.ts`, "a store of SDK 0.4.0 can have been migrated" in `browser-files.test.ts`, and `SqliteStoreTest.raisesTheFormatOfRelease04`.
