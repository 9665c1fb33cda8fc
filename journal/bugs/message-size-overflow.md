# A message above 2 GiB closed the Raft connections

`review/message_size_overflow`. Found by a model's testing of the review area.

## How it showed

With streams open, 100,000 inserts with paths of 25 kB made the groups lose their leaders repeatedly.

## Cause

Protobuf's size overflowed, and the negative number passed the transport's check.

## Fix

The reply is bounded; see [watch-reply-exceeds-message-limit.md](watch-reply-exceeds-message-limit.md).
`RpcEndpoint` and `TcpTransport` also treat a negative size as too large.

## Cost

Speed was not measured.

## Test

`ShardRouterTest.oversizedRequestOrReplyFailsItsCall`.
