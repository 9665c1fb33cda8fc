# An unquoted delimiter shifted the cells of a row

Found by a model's testing of the operator's tools (`import_shifts_cells.py`).

**How it showed.** Under `sku,price,note`, the row `B,1,250.00,` stored the price 1, with exit code 0.

**Cause.** Blank cells past the header were ignored in any row, and the shift had moved the empty last cell there.

**Fix.** They are ignored only as far as every complete row has them. No attempt failed.
If every row has such a delimiter, the file has the same bytes as a valid one whose rows end with a delimiter, so nothing can tell the two apart.

**Cost.** A file in which only some rows end with a stray delimiter is now rejected, with the line. One whose rows all do is read once more.

**Tests.** `ImportInputTest.rejectsUnquotedDelimiterBeforeAnEmptyLastCell` failed without the fix. `acceptsTrailingDelimiterInEveryRow` holds the other direction.

A second model's testing imported 11 files with stray delimiters, and 61 variants of a clean file, into a real cluster. The values still shift if every row has the unquoted delimiter,
as in a file of one row, or if only the header ends with a delimiter. `ImportKnownIssuesTest` has an expected failure for each.
No fix was tried for the second, whose bytes are also those of a valid file in which one row lacks its last delimiter.

**Second fix.** Inferring the cell count from the other rows was the cause of both. Each row must now have the header's count, or the table's `cellsPerRow`, and the extra pass is gone.
Refusing an empty last header cell was also proposed. It was not built: a spreadsheet with formatted empty columns saves such a file, with equal counts in all rows.
What is left needs two mistakes in one row that cancel, and is possible under any header.
