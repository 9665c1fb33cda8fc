# An import took a cell that had lost its end

N5. Found by a model, testing the deployment.

**How it showed.** A file that was cut off in its last cell stored 24 for 249.90. The row `a,1,250.00` under `id,price,note` stored the price 1. Both exited with 0.

**Cause.** Each file is valid CSV, and the importer judged each row alone. The docs called the cases undetectable.

**Fix.** Most such files contradict themselves or the tree. `CellFormats` learns the format that all other cells of a column share. The import stops if an unterminated last cell has only the start of that format or of the current value,
or if a number has the format only together with the next cell. Every other unterminated last cell is reported, now also without `--update`.

No fix is possible for the rest: a cut integer or a cut cell in a column without a format, `1,250` among integers, missing last rows, and [a subtotal that resembles the data](import-short-totals.md).
The importer sees only the file, the mapping and the tree, and a correct file has the same bytes.
A second model's review found that a cut last cell is a trade-off, and so open: each such file lacks its final line break, so the rejected rule below would stop all of them. The argument holds for the other cases.

**Rejected or failed.** Refusing every file without a final line break, on paper: RFC 4180 allows it, and many programs save so.

The first version refused complete files, as a model found by testing it: a quoted last cell, and a discount of `0` before a price. A closing quote now ends a cell, and no group of thousands begins with 0.
Still open: a quoted `"20"` before `"199.99"` counts as a split number, because the parser does not say which cells were quoted (`takesNoQuotedNumberForASplitOne`, expected to fail).

**Cost.** A complete file with that evidence needs a final line break, or its decimals. A small array for each number and last cell, until its column has two formats. Not measured.

**Test.** `ImportSafeguardTest`: `rejectsALastCellThatIsShorterThanItsColumnUnlessItsLineEnds`, `rejectsAnUpdateWhoseLastCellIsAPrefixOfTheCurrentValue`, `rejectsANumberThatAnUnquotedCommaHasSplit`.
