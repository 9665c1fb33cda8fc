# An import overwrote an edit of a node that it had inserted

Script: `import/update_overwrites_new_node_edit`. Found by a model's testing of the import area.

**How it showed.** A device set a field between two waves. The second wave replaced it with a reference, and
the command exited with 0.

**Cause.** The base of a later wave is above such an edit, and only nodes of the snapshot got an `expect`.

**Fix.** `Batch.addSet` guards every `set` of a later wave, with or without `--update`.

**Cost.** One more operation for each such `set`. Not measured.

**Test.** `ImportCompletenessTest.overwritesNoEditOfANodeThatItInserted`.
