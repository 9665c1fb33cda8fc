# A watch request halted the node

`review/watch_nfc_grant_halts_node`. Found by a model's testing of the review area.

## How it showed

A token granted a name that exceeds 255 bytes in NFC. Each node that accepted its `/v1/watch` halted.

## Cause

The subscriptions that the grants narrowed were first parsed on a scheduler, where any exception halts the process.

## Fix

They are parsed before they reach it. On a shard's scheduler, `ShardLeader` now fails only the request if an
exception has an error code, or if the request only reads. Any other exception there, and a `StorageException`,
still halts the node.

## Cost

Speed was not measured.

## Test

`LiveUpdateTest.grantThatGrowsPastNameLimitInNfcHaltsNoNode`.
