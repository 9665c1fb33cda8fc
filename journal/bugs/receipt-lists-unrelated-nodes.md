# A receipt listed nodes that its commit had not used

**Found by** a model's review of the checker, whose new checks of receipts failed the `conflict` seeds 74001384 and 74002204.
It was not shown on real processes.

**How it showed.**

1. The receipt of a delete listed a former node that had never been in the subtree. After a restore, the resend waited for the
   insert of that node, and stayed in the inbox if that insert's device never returned.
2. The receipt of a forwarded `ensure` listed an ended node, although the `ensure` took another child of that name.

The contract lists only nodes that had left the subtree, and ended nodes that the work reopened, ended again or was forwarded from. So the server was wrong.

**Cause.**

1. `OverlayIndex` keeps the edges of a transaction that failed in the same chunk, so `Children.changed` can hold more than is true.
   `ResendOrder.recordFormerDescendants` left out the nodes of a failed insert, but not those of a failed move.
2. `PositionGuards.ensure` recorded the derived node before it knew whether it would reopen it.

**Fix.** A former descendant must have a header whose parent is in the subtree. The ended node is recorded where it is reopened.
The other readers of `Children.changed` go on to read each child's history. No attempt failed.

**Cost.** No further reads, since those histories were already loaded.

**Test.** The first test of `ReceiptScriptTest`, which failed without the fix. The second change was wrong, and is [undone](ensure-takes-deleted-namesake.md).
