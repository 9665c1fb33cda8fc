# A merge retained the values of all moved children

`office/merge_exhausts_heap`. Found by a model's testing of the office area.

## How it showed

A `mergeWithChildren` of 2,700 attachments of 1 MB ended one leader after another.

## Cause

It reads each child's header; see [decoded-blocks-out-of-memory.md](decoded-blocks-out-of-memory.md).

## Fix

As there.

## Cost

Speed was not measured.

## Test

`SmallHeapTest`.
