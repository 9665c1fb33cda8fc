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
