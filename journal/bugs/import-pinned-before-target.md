# An import pinned references before their targets

Script: `import/import_pinned_before_target`. Found by a model's testing of the import area.

**How it showed.** A read at `pinnedTimestamp` found no node, or after an update the previous price.

**Cause.** The reference is pinned at the base, but could share the transaction of its target.

**Fix.** It goes into a later wave than its target, and never into the first, which changes existing nodes.

**Cost.** One more wave for each level of pinned references. Not measured.

**Test.** `ImportOrderTest.pinsReferenceWhereItsTargetHasTheValuesOfTheInput`.
