# Totals with their label in the index column were stored

Found by a model's testing of the fix in `import-refuses-index-column.md`.

**How it showed.** A row whose unnamed first cell was `Total` became a node.

**Cause.** The cell was dropped before the detector saw the row.

**Fix.** A known label in that column makes the row bad.

**Cost.** None is known.

**Test.** `ImportInputTest.rejectsTotalsLabelInTheIndexColumn`.
