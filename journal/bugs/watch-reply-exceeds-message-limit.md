# Live updates stopped after a large transaction

`review/watch_reply_exceeds_message_limit`. Found by a model's testing of the review area.

## How it showed

After 100,000 inserts with paths of 730 bytes, the streams of two nodes got only heartbeats.

## Cause

`ChangePublisher` listed every changed path. The transport dropped the reply, and the poller repeated the call from
the same position.

## Fix

Past 131,072 changed fields and edges, or 32 MiB of paths in the heap, the answer is a gap. Records are read 1 MiB
at a time.

## Cost

After such a change every stream is told to sync, also if its scope is unaffected. Speed was not measured.

## Test

`LargeNodeTest.streamsOfAllNodesContinueAfterChangeOfManyLongPaths`.
