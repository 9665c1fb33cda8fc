# A large node could not be read

`known/k12_large_node_blocks_reads`. K12. Found by reading, and shown by a model's testing of the known area.

## How it showed

For a node with 70 fields of 1 MiB, `/v1/nodes`, `/v1/history` and `/v1/diff` never answered.

## Cause

A node's fields have no total limit, and every reader loaded and sent them as one message.

## Fix

`NodeReader` reads a node in parts, by field name. A download sends the later parts as updates, so devices need no
change. A snapshot read repeats the node, with `has_more_fields`. A history or diff omits the unchanged fields, and
continues a change above 16 MiB on its next page.

A limit on a node's size was rejected: two sets of different fields would no longer commute, and stored nodes would
need this code anyway.

## Cost

A program that pages through `/v1/read`, `/v1/nodes`, a history or a diff can get a node above 16 MiB more than
once. Speed was not measured.

## Test

`LargeNodeTest`, `large-trees.test.ts`.
