# The dependencies of a verdict revealed any field

Found by a model's testing of the core, on real processes (`other_dependencies_reveal_values.py`). [An earlier fix](unreported-dependency-loses-redirect.md#ensured-nodes-and-fields) caused it, so no release has it.

**How it showed.** A token uploaded a `set` of a foreign field, and behind it an `expect` with a bound. Both were `NOT_AUTHORIZED`. The second verdict listed the first as a dependency
exactly if the bound was false, so 101 requests gave a salary and an IBAN. A revoked token could do the same.

**Cause.** `DependencyFinder` evaluated the guards of every failed transaction, and checked no grant. An operation behind the first failure had never been authorized.

**Fix.** It reads only nodes on which an `expect` would be authorized, and none for a revoked subject. For a transaction that was rejected whole, only the token's grants on the current tree count. No attempt failed.

**Cost.** Failed work on a node outside the grants lists no dependency through that node's fields or its `ensure`, so a retry inherits no redirect that way. Those through inserted nodes need no read, and remain.

**Tests.** The three `reveals…` cases of `DependencyScriptTest` failed without the fix. `listsDependencyOnAccountThatWasReassignedSinceTheBase` holds the other direction.

A second model's testing reran the script, and uploaded 20,400 random transactions into pairs of trees that differed only outside the grants. Their verdicts differed only where a foreign reference
refused a delete or merge, with a hidden conflict. A separate case found that [a missed redirect reveals its target](missed-redirect-reveals-target.md).
