# An update deleted the survivor of a merge

No script. It was a lead from a model's testing of the import area.

**How it showed.** A listed node was merged into an unlisted one after the snapshot. `--delete-missing`
deleted the survivor and exited with 0, so neither existed.

**Cause.** A merge writes nothing to its survivor, so the guard of the delete holds.

**Fix.** An update that deletes reads the listed nodes again before and after its upload, and fails if one has
ended. A merge during the upload still ended the survivor, but the command exited with 1 and
the next run inserted the listed row. An `expect` for each listed node was rejected on paper: they do not fit
into one transaction. [A later fix](import-deletes-merge-survivor.md) makes the delete fail.

**Cost.** Such an update reads its nodes three times. Not measured.

**Test.** `ImportCompletenessTest.keepsTheSurvivorOfAMergeThatFollowsTheSnapshot` and
`failsIfAListedNodeIsMergedDuringTheUpload`.
