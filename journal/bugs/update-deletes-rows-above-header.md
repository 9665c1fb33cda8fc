# An update deleted the nodes of rows above the header

Script: `tools/update_deletes_rows_above_header`. Found by a model's testing of the tools area.

**How it showed.** A file was sorted with its header. `--delete-missing` deleted the 5 products above it, and
exited with 0.

**Cause.** Every row above the header passed for a title.

**Fix.** Such a row is bad if it fits the columns and fills two. A row with one cell still looks like a title,
so `--delete-missing` also stops before it deletes a node whose name holds that cell.

**Cost.** A title of two cells that fit the columns now stops the import.

**Test.** `ImportCompletenessTest.deletesNoNodeWhoseRowIsAboveTheHeader`.
