# A totals row with short sums was stored as data

K17. Found by reading.

**How it showed.** The rows 10, 25 and `Razem` 35 gave three nodes and exit code 0.

**Cause.** A sum needed three significant digits, to rule out a coincidence.

**Fix.** In the last row any sum stops the import, with a message. It is not skipped, since it can be data.
Short subtotals inside a file stay open: nothing tells them from the rows 1, 2, 3, which [an earlier
attempt](ambiguous-import-input.md) refused.

**Cost.** A file whose last row equals the sums by chance needs `keepTotalRows`.

**Test.** `ImportInputTest.rejectsShortSumsInTheLastRow`, and for the open case `ImportKnownIssuesTest`.
