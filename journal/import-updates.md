# An import that updates

## The problem

`import` could only create a node. A nightly price file therefore needed a new subtree: every product got a new ID, each
reference and each pinned price lost its target, and every device downloaded the whole list.

## Options

| Option | Verdict |
|---|---|
| `set` every field of every row | No read is needed, but each write is a version and a change record, also if it changes nothing. Not built |
| Sync the subtree into a device store, and use the SDK | It downloads all that is below `--into`, orders included, and holds one chain of transactions. Not built |
| Store a hash of each row in its node, and compare hashes | It adds a field that every device carries, and misses an edit that somebody made in the tree. Not built |
| Compare with a snapshot, and list only the children of the parents that rows name | Chosen. The listing goes to the plan's SQLite file, so the heap does not grow |

Nodes match by name, because `type` and `key` exist only in the mapping and not in the tree. A mapping with an unnamed entry is
rejected, since each run would insert its nodes again.

An update has no fingerprint and nothing to resume: a second run finds less to do. Its transaction IDs are random.

## What needed care

- **A later wave has a later base.** A reference to a node that the same run inserts is written after that insert, on the
  base of its commit. A `set` there would overwrite an edit that was made between the snapshot and that base. Such a `set` follows an
  `expect` of the snapshot's value. `overwritesNoEditThatWasMadeAfterItsSnapshot` covers both waves.
- **What counts as missing.** My first rule was "each unmatched child of a listed parent". With `--into /sales` and the path
  `products`, that is `/sales/accounts`. Now only siblings of a row's own node count, and `--delete-missing` deletes none that has children.

## Result

`deviceDownloadsOnlyTheChangedPrices` imports 5,000 products and then a file with 7 other prices. The device's download is 7 updates of one field.

## A truncated file deleted most nodes

A model's testing cut a price file of 1,000 rows inside row 100. `--delete-missing` deleted 900 nodes, stored `24` for `249.90`, and exited with 0.
Keys written as `="0012"` replaced every node. In both cases the update trusted that its input was complete and its keys unchanged.

| Option | Verdict |
|---|---|
| Refuse a last line without a line break | RFC 4180 allows it, many programs save so, and a cut at a line break passes. It is only reported |
| Limit the deletions to a tenth of all listed nodes | A truncated file of 20 rows passes beside one of 500 |
| A tenth for each parent | Removing one of an order's three lines would need the option every night |
| A tenth for each file, and `--max-deletes` | Chosen. It also catches changed keys that no pattern finds, such as lost leading zeros |
| Always allow a few deletions | A file of two changed keys would replace both nodes |

`--dry-run` excludes `--parts` and exports, because their targets write a claim or create `--into` before the plan exists.
`ImportSafeguardTest` has the cases.

## `--before-resends` is deleted

The option let an operator state that a lost update had preceded the devices' lost work. If the work lay on both sides, either answer was wrong:
additions counted twice, or later edits were overwritten. The archive now keeps acknowledged imports. Without one, the update waits for the resends,
and then takes a current file.
