# A file with an unnamed index column was refused

No script. It was a lead from a model's testing of the import area.

**How it showed.** Each row of a file that pandas had written was bad.

**Cause.** A cell without a column name counted as a stray one.

**Fix.** Unnamed columns before the last named one are reported and skipped. A cell after it stays an error,
since it can come from an unquoted delimiter.

**Cost.** None is known.

**Test.** `ImportInputTest.skipsUnnamedIndexColumn`.
