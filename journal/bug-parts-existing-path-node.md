# A part failed under an inserted node of its path

Script: `import/parts_existing_path_node`. Found by a model's testing of the import area.

**How it showed.** `--parts` failed with a taken name if a plain import had created a node of the mapping's
`path`.

**Cause.** Only `--update` looked for an existing child.

**Fix.** A part reads each such path at its snapshot, and uses the node if it is an inserted one. A missing
node and an ensured one both give an `ensure`, so the plan is the same on a resume.

**Cost.** One read for each distinct path whose parent exists. Not measured.

**Test.** `ImportCompletenessTest.addsPartUnderAnInsertedNodeOfItsPath`.
