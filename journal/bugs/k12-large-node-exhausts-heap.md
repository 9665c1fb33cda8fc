# The history of a large node ended the leader

`known/k12_large_node_exhausts_heap`. K12. Found by reading, and shown by a model's testing of the known area.

## How it showed

`/v1/history?limit=1` for a node of 600 MiB ended one or two nodes.

## Cause

It loaded the node three times; see [k12-large-node-blocks-reads.md](k12-large-node-blocks-reads.md).

## Fix

As there.

## Cost

Speed was not measured.

## Test

`LargeNodeTest.everyReadReturnsAllFieldsOfLargeNode`.
