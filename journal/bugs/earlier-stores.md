# What stores of earlier releases lack (K16, K43)

Found by reading, and reproduced by a model's review of the device stores.

## Symptom

A changed byte in a transaction or node that 0.2.0 had stored went unnoticed, however long after the upgrade. A Java
store of 0.1.0 does not open on a disk without free space.

## Cause

The upgrade added no checksums. Format 1 has no reserve, and its upgrade adds tables.

## Fix

Java adds checksums to the outbox when it opens a store, and to the replica in the first sync after that. On a full
disk it leaves that to a later open.

TypeScript rewrites its entries with checksums when it opens a store, from the newest on, 256 in each write. It stops
once the outbox needs the reserve, and a later open continues.

Two cases remain. No fix is possible for a byte of an unsent transaction that changed before the upgrade. The tests change the
delta 100 to 000, and the key `ana-order` to `Ana-order`. The store has one copy of each and no checksum, and the server has none.
The result is a valid store, such as the earlier SDK writes for another input, so code that rejects it also rejects intact orders.
Downloading each replica again would cover the nodes, and was rejected for its load. Opening
format 1 without any write, and uploading without storing verdicts, was not tried. That store opens once there is space.

## Cost

One rewrite of each outbox and of the Java replica, and a scan for values without checksums at each open and first sync.
The time was not measured.

## Test

`StoreUpgradeTest`, and "notices a change to a transaction of format 2 after the upgrade" in `store.test.ts`.
Expected to fail: `StoreUpgradeTest.noticesAChangeToATransactionBeforeTheUpgrade`,
`StoreRecoveryTest.opensStoreOfFormat1OnFullDisk`, and "notices a changed byte in a transaction of format 2" in
`store.test.ts`.

A second model checked the proof. It holds for unsent transactions. It does not cover nodes, for which the download remains possible.
