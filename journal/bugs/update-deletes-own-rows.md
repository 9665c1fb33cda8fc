# An update deleted the rows that it had inserted

Script: `import/update_deletes_own_rows`. Found by a model's testing of the import area.

**How it showed.** `--update --delete-missing` inserted orders under a customer that the customer file lacked,
deleted that customer, and exited with 0. A reference by `path` lost its target in the same way.

**Cause.** Only nodes that a row matched by name counted as part of the input.

**Fix.** A node that a `path` key selects counts too.

**Cost.** One row of the temporary file for each such node. Not measured.

**Test.** `ImportCompletenessTest.keepsUnlistedNodesThatAPathSelects`.
