# An import sealed an order before it wrote its lines

Script: `import/import_splits_rule_unit`. Found by a model's testing of the import area.

**How it showed.** 600 shipped orders failed half imported, although they satisfy the seal.

**Cause.** The planner packed operations in the order of the rows, and ended a transaction after 2,000.

**Fix.** Rows first become drafts in the temporary file. `UnitSorter` then keeps each inserted subtree of up
to 2 MiB of weight, at most about 4,000 nodes, in one transaction, and puts the targets of its references
first. In a cycle it leaves a reference to a later row for a `set`, or else splits a subtree. A first version
forgot those decisions when it unwound its stack, and did not end on random references. The importer still
evaluates no rules, so a row that breaks one stops it after earlier writes.

**Cost.** Each node passes through the temporary file once more. For 100,000 rows with a heap of 96 MB,
in three alternating runs on an overloaded machine, the importer took 17.8 to 19.1 s of CPU and 12.5 to 17.6 s of
wall time. Release 0.2.0 took 10.4 to 12.3 s and 7.3 to 9.9 s.

**Test.** `ImportOrderTest.importsRowsThatSatisfyARule` and `importsRandomHierarchyWithRandomReferences`.
