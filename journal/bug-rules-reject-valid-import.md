# Rules rejected a valid import

Script: `access/rules_reject_valid_import`. Found by a model's testing of the access area.

**How it showed.** A `required` reference to a later row, and a `copyOf` price from the same input, gave
`RULE_VIOLATED`.

**Cause.** The insert lacked references to later rows, and a pinned target did not exist at the base.

**Fix.** [Targets come first](bug-import-splits-rule-unit.md), and [a pinned one is in an earlier
wave](bug-import-pinned-before-target.md). A chain of over 64 references to later rows is still broken like a
cycle.

**Cost.** See those files.

**Test.** `ImportOrderTest.importsRowsThatSatisfyARule`. `importsLongChainOfRequiredReferences`, with 70 references, is
expected to fail: an insert lacks the required field. With 60 references the import succeeds.
