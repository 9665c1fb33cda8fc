# A changed byte in a Java store was committed (K16)

Script: `known/k16_changed_byte`. Found by a model's testing of the known area.

## Symptom

One flipped bit in a pending order committed 9234.75 for 1234.75. One in the replica showed a wrong price
after two complete syncs.

## Cause

SQLite has no checksums, and the store added none. By reading, SQLite also drops every commit from a
damaged frame of its log on, and a killed process leaves up to 1,000 pages there.

## Fix

Store format 3 puts a CRC-32 before each transaction, verdict, state, node, chunk and index. A value of
an earlier format is recognized by its lack of the marker, so the upgrade only adds two tables. The main
database checkpoints after each commit, so that no order is only in the log. The first sync after opening
verifies each replica row.

The state records the last queued entry. At the open, `OutboxRepair` replaces each lost entry with a
placeholder under the nonce that its successor names. The intact entries keep their bytes, because the
server may have them already. The server answers a placeholder with the stored verdict of the original,
and otherwise makes it invalid, so the loss reaches both the device's refusals and the inbox. It cannot
be retried. A delete or merge that had the lost entry in its view must match its observed hash. A table
with a damaged page is rebuilt from its readable rows, and a damaged state from a second copy of the
subject and the subscriptions.

Of several adjacent lost entries, only the last has a known ID. The others are reported even if the
server had committed them. A damaged header or schema has [its own repair](damaged-store-does-not-open.md).

## What failed

Linking the successor to the last intact entry was rejected on paper: it changes bytes that the server
may have stored, and the resend is then `ID_REUSED`. With placeholders alone, a test lost data: a lost
move was followed by a delete of the former parent, which committed because nothing had changed since its
base.

## Cost

Store format 3, and the field `Transaction.omission`. Each write of the outbox also syncs the database
file. The time of that, and of verifying the replica's rows, was not measured.

## Test

`DamagedStoreTest`.

## A change before the upgrade

It cannot be detected: formats 1 and 2 stored nothing to compare with, so the changed store has the bytes of a correct store with another order. The upgrade now clears the cursor, so the replica is downloaded
once, and `getUnverifiedTransactions` lists the pending work. A store that SDK 0.3.0 has already upgraded cannot be told from one that it created, and downloading all of those again was rejected.

The parser of the old state marks it, and the open acts on the mark. Acting on the format version instead would lose the report if the process died between the upgrade's two writes.
