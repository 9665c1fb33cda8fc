# A feed with a path omitted what its ancestors' changes did to it

Script: `office/path_feed_omits_ancestor_changes`. Found by a model's testing of the back office.

**How it showed.** A feed of `/west/a/orders` had no event when `/west/a` was deleted, moved or renamed, or another account took its
path. A mirror kept deleted orders, and never got those that entered.

**Cause.** An effect was shown only if its own node lay in the subtree.

**Fix.** `AncestorEffects` finds such operations by the headers that the page loads anyway. Only for those commits does it replay the
effects on the snapshot before them, to learn which node had the path. The event has a `delete` or `move` of that node.

Showing the ancestor's own operation was rejected. A connector does not have that node, so it would ignore the effect, and there would be events
for ancestors that do not hold the subtree.

**Cost.** A few reads for each such commit, not timed. The caller sees the metadata of a transaction that changed only an ancestor.

**Tests.** `ChangeFeedTest.reportsWhatAnAncestorsChangeDoesToTheSubtree` and `reportsASubtreeThatEntersWithAnAncestorOfTheSameTransaction`.
