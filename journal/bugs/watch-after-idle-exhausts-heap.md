# The first stream after a pause loaded all records since

`core/watch_after_idle_exhausts_heap`. Found by a model's testing of the core area.

## How it showed

After 1,200 edits of 1 MB without a stream, opening one ended two nodes.

## Cause

`ChangePublisher` read up to 16,384 records into one list.

## Fix

See [watch-reply-exceeds-message-limit.md](watch-reply-exceeds-message-limit.md).

## Cost

Speed was not measured.

## Test

`SmallHeapTest`.
