# A feed with a path omitted a subtree that replaced another in one merge

Found by a model's testing of the feed, with the script `path_feed_omits_entering_subtree`.

**How it showed.** A `mergeWithChildren` flattened `/west/acme/acme` to `/west/acme`. The feed of `/west/acme/orders` showed
that the former node had gone, but not the one that had entered.

**Cause.** A merge's moves precede its endings, so the path had a node both before and after the move. Only a change
from or to no node counted.

**Fix.** Any change of the node at the path counts. No cost is known.

**Test.** `ChangeFeedTest.reportsASubtreeThatReplacesAnotherInOneMerge`.
