# Facts above 64 MiB blocked an outbox for ever

`review/fact_reply_exceeds_message_limit`. Found by a model's testing of the review area.

## How it showed

A transaction cleared 70 values of 1 MB on another shard. It and the order behind it stayed pending, and the log
repeated "Dropped a message".

## Cause

A participant returned each old value in full. The transport dropped the reply, and the coordinator took that for
an unavailable shard.

## Fix

Most guards only test equality, so facts replace a long text with its hash and size (`TextDigests`). A guard that
orders, copies or hashes the text asks for it. `CommitLimit` bounds those texts, all facts and the locks: past one,
the coordinator halves the chunk, and a single transaction is `invalid`. `RpcEndpoint` fails any oversized request
or reply with `LIMIT_EXCEEDED`, also on the local node.

An error alone would have failed transactions that are within the limits. Fragmenting the reply would have moved
the failure to the heap.

## Cost

The peer protocol changed, and a message can have 128 MiB, because the headers and digests of 250,000 operations
can exceed 64 MiB. A leader hashes each long text that is overwritten. A merge that copies one, or a guard that
needs the hash of discarded facts, takes one more round. Speed was not measured.

## Test

`LargeFactsTest`, `ShardRouterTest.oversizedRequestOrReplyFailsItsCall`.
