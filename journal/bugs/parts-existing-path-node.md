# A part failed under an inserted node of its path

Script: `import/parts_existing_path_node`. Found by a model's testing of the import area.

**How it showed.** `--parts` failed with a taken name if a plain import had created a node of the mapping's
`path`.

**Cause.** Only `--update` looked for an existing child.

**Fix.** A part reads each such path at its snapshot, and uses the node if it is an inserted one. A missing
node and an ensured one both give an `ensure`, so the plan is the same on a resume.

**Cost.** One read for each distinct path whose parent exists. With 20,000 values of
`"path": ["{customer}", "orders"]`, one run each on an overloaded machine took 49 s against 5.7 s in 0.2.0, and
its repetition, which also verifies the tree, 84 s against 5.8 s.

**Test.** `ImportCompletenessTest.addsPartUnderAnInsertedNodeOfItsPath`.
