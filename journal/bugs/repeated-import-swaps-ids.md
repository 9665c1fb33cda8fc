# A repeated import gave one row the ID of another

Script: `repeated_part_swaps_ids`. Found by a model's testing of the operator's tools.

**How it showed.** A restore lost a part and the territory that its `path` named. The repeated part had one more `ensure`, so each row got the ID that
the next one had had. A resent order and its debt committed on the wrong customer.

**Cause.** A node's ID consists of the seed and the index of its insert. Only the claim bound a part's seed to one plan, and the restore lost the claim.

**Fix.** The seed of a part also covers the files, the mapping, and each path with the node that it selected. Another plan has other IDs, so the order waits in the inbox.

An export had the same mistake. With `--skip-bad-rows`, a reference to a node that the restore had lost left out a `set`, and shifted the later inserts. Its seed
must not change, or a resumed run would duplicate rows. So a skipped reference now keeps its space in the plan, and the IDs stay.

**Cost.** A part that is repeated with a corrected file gets other IDs. A skipped reference can leave a `set` that changes nothing.

**Test.** `RepeatedImportTest.givesNoRowTheIdOfAnotherIfTheRepeatedPlanDiffers`.

A second model's testing reran the script, which passed. Three repeated updates also kept all IDs.
