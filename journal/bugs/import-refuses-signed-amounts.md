# The importer took small signed amounts for totals

Found by a model's testing of [the fix for short subtotals](import-short-totals.md), which caused it.

**How it showed.** Of 12 files with 200 stock movements of 1 or -1, nine stopped with "the row appears to hold totals". 0.2.0 imported all.

**Cause.** The detector relied on the sums never matching again after a coincidence. A sum of amounts with both signs keeps returning.

**Fix.** If each matching column has both signs, the matches need other evidence: a word that the suspected labels share and later data rows
lack, or a last row with the total of the file.

**Failed attempt.** Any last row that matched the sum without the suspected rows counted as a grand total. That sum stays small, so six of the
12 files were still refused. A grand total now has to be the only suspected row that directly follows another.

The first fix also required both signs in the columns that a suspected row leaves empty. A model's test of it added an optional fee, and
five of eight files were refused. Only the columns of the last suspected row now count. Two of the eight still have the cost below.

**Open.** Short subtotals of signed amounts, with unrelated labels and no grand total, are data again, as in 0.2.0. Unless
[their labels differ in kind](import-short-totals.md) from the names, nothing tells them from movements.

**Cost.** A file whose last row equals the sum of all others by chance still needs `keepTotalRows`.

**Test.** The tests of `ImportKnownIssuesTest` with `Signed` in their names.
