# The importer guessed a date that lacked a digit

Found by a model's testing of the operator's tools.

**How it showed.** `date:yyyy[-]MM[-]dd` stored `2024112` as 2 November.

**Cause.** Only the following field decided whether `dd` needs its leading zero.

**Fix.** The preceding field counts too.

**Cost.** Such a pattern refuses `2024-01-2`, as in 0.2.0.

**Test.** `ColumnTypeTest`.
