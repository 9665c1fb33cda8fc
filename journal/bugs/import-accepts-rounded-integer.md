# An `integer` column accepted a spreadsheet's rounded number

- **Found by:** a model's testing of the operator's tools, as a lead.
- **How it showed:** the cell `1.23457E+12` was imported as 1234570000000, with exit code 0.
- **Cause:** `NumberParser` checked only that the number has no fraction.
- **Fix:** a number of 12 or more digits whose exponent replaces digits is a bad row, and the message names the cause. `1.234567890123E+12` and JSON numbers stay valid.
  So does any exponent in a `decimal` column, where that is the usual notation for measurements.
- **Cost:** an exact `1e+11` in a CSV file cannot be told from a rounded one, and needs the type `decimal`.
- **Failed attempt:** the first fix had no minimum size, and refused the exact `1e+05` that R writes and 0.2.0 accepted. Spreadsheets use an exponent only from 12 digits on, unless a cell is formatted as scientific.
- **Tests:** `ImportCellTest.rejectsAnIntegerWhoseExponentReplacesDigits` and `ColumnTypeTest`.

A second model added the minimum size, and imported nine notations into a real cluster. Only `1E+11` and `(1.23457E+11)` were bad rows.
A third model's testing imported 17 notations, and a key written as `1e+05` in one table and `100000` in another. All followed the manual.
