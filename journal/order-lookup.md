# Finding an order

## Problem

The console listed only unresolved refusals, to administrators. The indexes by ID, author and business key existed, but listed the
oldest verdict first, so a rep's order of this morning came after years of pages.

## Newest first

| Option | Judgment |
|---|---|
| A second index with inverted timestamps | One more write for each sync, on the hottest path, and a migration. Not built |
| Reverse cursors in the store | Needs them in the write buffer, the merging cursor and the simulated disk. Not built |
| Windows that double back from the present | Unbounded if one window holds an import. Not built |
| Bisect the timestamps with the forward search, on each shard (chosen) | At most one page for each bit of a timestamp, and a single page if all matches fit. No stored byte changes |

## The support role

The binary `/v1/transactions/find` returns each transaction's store secret, so it stays with administrators. The JSON listings
leave the secret out, and take the new role. They had never checked for a revocation, because an administrator must be able to undo one,
so they now check it for support.

## The tree page

`#/tree/sales/accounts` crashed because the second name was read as a timestamp. The path is now the rest of the address, and all else is in its query.
The slider writes the address only on release, since a drag would otherwise fill the browser's history.

The first version kept its "latest" timestamp when a link changed only the address, so a node created since the page had loaded did not exist.
The browser test found it.
