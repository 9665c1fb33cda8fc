# The feed event of a merge loaded all values of the moved children

`office/feed_merge_exhausts_heap`. Found by a model's testing of the office area.

## How it showed

Each node that served the event of a merge of 2,700 attachments of 1 MB exited.

## Cause

The feed plans the merge again on a `SnapshotTree`, which kept every node that it had read with all fields. So did
`/v1/transact` and `/v1/inbox/retry`, and `DraftTree` kept a second reference.

## Fix

A listing reads no fields. `FieldCache` holds 32 MiB, and `DraftTree` only what the operations wrote. An operation
that must hold over 80 MiB of fields at once gets `LIMIT_EXCEEDED`.

## Cost

A new field in the peer protocol. Speed was not measured.

## Test

`SmallHeapTest`.
