# A totals row with short sums was stored as data

K17. Found by reading.

**How it showed.** The rows 10, 25 and `Razem` 35 gave three nodes and exit code 0.

**Cause.** A sum needed three significant digits, to rule out a coincidence.

A missed subtotal also counted as data, so it hid all later ones.

**Fix.** The detector also adds up the table as if each short sum were a total. A file with subtotals has one for each
group, so sums of any length stop the import if at most one row follows the last of them. They are not skipped, since they can be data.
After a coincidence in a long file, the sums do not match again, and the file is imported.

**Open.** No fix is possible for the only subtotal of a file without a total. `a,1`, `b,2`, `Razem,3`, `d,4`, `e,5` differs from five
ranks in one name alone, and [an earlier attempt](ambiguous-import-input.md) that refused both was undone.

**Cost.** A file with a chance sum in one of its last two rows, such as the ranks 1 to 4, needs `keepTotalRows`.

**Test.** `ImportInputTest.rejectsShortSumsInTheLastRow`, and the `rejects` tests of `ImportKnownIssuesTest`.
