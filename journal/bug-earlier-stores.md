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

Three cases remain. A byte that changed before Java added the checksum has nothing to be compared with; downloading
each replica again would cover the nodes, and was rejected for its load. TypeScript does not rewrite its
transactions, because each rewrite takes the record's space again, which on a full disk is the reserve. Opening
format 1 without any write, and uploading without storing verdicts, was not tried. That store opens once there is space.

## Cost

One rewrite of the Java outbox and replica, and a scan for values without checksums at each open and first sync.
The time was not measured.

## Test

`StoreUpgradeTest`. Expected to fail: its `noticesAChangeToATransactionBeforeTheUpgrade`,
`StoreRecoveryTest.opensStoreOfFormat1OnFullDisk`, and "notices a changed byte in a transaction of format 2" in
`store.test.ts`.
