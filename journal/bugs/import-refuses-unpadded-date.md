# A date without leading zeros was refused

No script. Found by a model's testing of the import area.

**How it showed.** `3/7/2025` was a bad row under `date:dd/MM/yyyy`.

**Cause.** `dd` requires two digits.

**Fix.** A day, month or hour between separators is parsed with one or two.

**Cost.** None is known.

**Test.** `ColumnTypeTest.convertsCell`.
