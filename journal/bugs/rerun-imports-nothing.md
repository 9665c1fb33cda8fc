# A repeated import reported rows that had been deleted

Script: `import/rerun_imports_nothing`. Found by a model's testing of the import area.

**How it showed.** After the imported nodes were deleted, the same command wrote nothing, reported all rows
and exited with 0.

**Cause.** A stored verdict counted as a new commit.

**Fix.** A verdict at or below the first snapshot of the run is that of an earlier run. `TreeVerifier` reads
the nodes of those transactions at the end. An ended node fails the command. An edited one fails it only if
the run wrote nothing, because devices may edit rows while an import is interrupted. Importing the rows again
was rejected on paper, since that undoes a deliberate delete. So was a check with `expect`, whose refusals
would enter the inbox.

**Cost.** A resumed import reads what earlier runs wrote: at worst one request for each row, where its
siblings come mostly from other parts. Not measured.

**Test.** `ImportCompletenessTest.failsIfTheRowsOfAnEarlierRunHaveChanged`.
