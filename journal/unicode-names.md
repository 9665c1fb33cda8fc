# Unicode forms of a name

## Problem

"Köln" in NFC and in NFD made two siblings that look the same. Released versions have stored both
forms, devices have queued both, and an ensured child's ID derives from the bytes of its name.

## Options

| Option | Result |
|---|---|
| The commit refuses names that are not NFC | Refuses queued work |
| The commit normalizes names | Changes the ID of a queued `ensure`, which later operations name |
| Normalize each name and path that a caller supplies | A stored NFD name has no path, and `ensure` creates a second node beside it |
| The same, unless a child has exactly the supplied spelling | Chosen |

Grants and subscriptions are matched without the tree, so they cover several spellings. All
combinations would be exponential in the depth. New nodes lie below old ones, so the spellings are
those with a supplied prefix and an NFC suffix. A path in NFC has one, and needs no further look-up.

`mergeWithChildren` copies an ensured child with its exact name. With normalization, the copy could be
an existing NFC child, whose fields it would overwrite.

## Siblings in any spelling

The first guard looked up a name's NFC and NFD forms. It missed mixed spellings, `K` against the Kelvin sign, and each child of a `mergeWithChildren`.
Now all spellings of a name share one lock and one fact, which lists the holder of each.

| How the shard finds the spellings | Result |
|---|---|
| Key the edges by the NFC form | Changes the order of siblings, and each reader of edges |
| A second index entry for a name that is not in NFC | Pruning, sweeps and migration would all have to know it |
| The name's fingerprint hashes its NFC form, and a hit scans the siblings | Each false positive of a segment's filter reads all siblings, so an import is quadratic |
| The same, but the scan skips each prefix that no spelling has | Chosen. An unused name costs nothing more, and no stored key changes |

A merge is refused instead of combining the two children. Combining would change both SDKs' views and the forwarding by names,
and would put an order at a path that its author's grant does not cover.
