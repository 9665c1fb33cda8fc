# A tree of thousands of levels could not be read

`tree/depth_limit_across_partitions`. Found by a model's testing of the tree area.

## How it showed

After a chain of 6,000 levels had committed, `/v1/tree` answered 500, `/v1/nodes` answered 414 to its own page
token, and a device overflowed its stack.

## Cause

Depth is limited only within a partition. A page token had a task for each level, JSON nests at most 1,000 values,
and both SDKs recursed for each ancestor.

## Fix

A page token above 2 KiB holds only its first task, from which `FollowingTasks` derives the others. The SDKs load
ancestors in a loop. A nested reply of over 450 levels is `LIMIT_EXCEEDED`, and the error names the alternatives.

A limit on the total depth was rejected: each insert would have to lock its ancestors up to the root, and each move
would need the height of its subtree.

## Cost

A page of such a read makes one call for each partition above its first node. Speed was not measured.

## Test

`LargeNodeTest.treeOfThousandsOfLevelsIsReadableAndDeletable`, `large-trees.test.ts`.
