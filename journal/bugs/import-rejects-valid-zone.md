# Unambiguous time zones were rejected

Found by a model's testing of the fix in `import-zone-abbreviation.md`.

**How it showed.** A pattern with `z` rejected `US/Eastern` and `utc`, which 0.2.0 read.

**Cause.** The expression for regions assumed one letter case.

**Fix.** A region counts if the cell contains the ID that the JDK parsed, in any case.

**Cost.** None is known.

**Test.** `ColumnTypeTest`.
