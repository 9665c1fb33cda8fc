# A truncated listing failed a later guard

`clients/truncated_listing_fails_guard`. Found by a model's testing of the clients area.

## How it showed

One `/v1/transact` moved a node with 25,000 children, deleted its former parent and expected its children. It was
`invalid` without any concurrent write.

## Cause

A delete observes at most 10,000 nodes, and `SnapshotTree` cached the truncated listings as complete.

## Fix

Truncated listings are kept apart, and last only for the operation that discards the subtree.

## Cost

Speed was not measured.

## Test

`LargeNodeTest.deleteOfLargeSubtreeTruncatesNoLaterListing`.
