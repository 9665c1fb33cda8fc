# Rules rejected a valid import

Script: `access/rules_reject_valid_import`. Found by a model's testing of the access area.

**How it showed.** A `required` reference to a later row, and a `copyOf` price from the same input, gave
`RULE_VIOLATED`.

**Cause.** The insert lacked references to later rows, and a pinned target did not exist at the base.

**Fix.** [Targets come first](import-splits-rule-unit.md), and [a pinned one is in an earlier
wave](import-pinned-before-target.md). 

A chain of over 64 references to later rows was at first broken like a cycle, to bound the heap. So was one of over 256 within a subtree, to bound
a recursion. `UnitSorter` now suspends a full stack, and resumes from its first root once the rest of the chain is scheduled. `UnitWriter` has an explicit stack.
An unbounded stack was rejected on paper: if each row refers to the previous and to the last one, it takes quadratic time.

**Cost.** See those files. A long chain takes about one byte of heap for each row.

**Test.** `ImportOrderTest.importsRowsThatSatisfyARule` and `importsLongChainOfRequiredReferences`.

A second model's testing imported chains of 900 and 8,000 required references, the longer one also shuffled, and found nothing.
