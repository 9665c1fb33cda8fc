# Changed paths exhausted the heap of a leader

`review/watch_deep_chain_exhausts_heap`. Found by a model's testing of the review area.

## How it showed

With streams open, 70,000 inserts below 15,000 levels ended the leader.

## Cause

See [watch-reply-exceeds-message-limit.md](watch-reply-exceeds-message-limit.md).

## Fix

As there.

## Cost

Speed was not measured.

## Test

`LargeNodeTest.streamsOfAllNodesContinueAfterChangeOfManyLongPaths`.
