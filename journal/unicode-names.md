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
