# The importer guessed a date that lacked a digit

Found by a model's testing of the operator's tools.

**How it showed.** `date:yyyy[-]MM[-]dd` stored `2024112` as 2 November.

**Cause.** Only the following field decided whether `dd` needs its leading zero.

**Fix.** The preceding field counts too.

A model's test of that fix found that `date:[dd/MM/yyyy][dd.MM.yyyy]` refused `3.7.2025`, because the year of the first
alternative counted as preceding. Adjacent sections that both have the field now count as alternatives.

**Cost.** Such a pattern refuses `2024-01-2`, as in 0.2.0.

**Test.** `ColumnTypeTest`.
