# An `integer` column accepted a spreadsheet's rounded number

- **Found by:** a model's testing of the operator's tools, as a lead.
- **How it showed:** the cell `1.23457E+12` was imported as 1234570000000, with exit code 0.
- **Cause:** `NumberParser` checked only that the number has no fraction.
- **Fix:** a cell whose exponent replaces digits is a bad row, and the message names the cause. `1.234567890123E+12` and JSON numbers stay valid.
  So does any exponent in a `decimal` column, where that is the usual notation for measurements.
- **Cost:** an exact `1e+05` in a CSV file cannot be told from a rounded one, and needs the type `decimal`.
- **Tests:** `ImportCellTest.rejectsAnIntegerWhoseExponentReplacesDigits` and `ColumnTypeTest`.
