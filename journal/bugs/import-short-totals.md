# A totals row with short sums was stored as data

K17. Found by reading.

**How it showed.** The rows 10, 25 and `Razem` 35 gave three nodes and exit code 0.

**Cause.** A sum needed three significant digits, to rule out a coincidence.

A missed subtotal also counted as data, so it hid all later ones.

**Fix.** The detector also adds up the table as if each short sum were a total. A file with subtotals has one for each
group, so sums of any length stop the import if at most one row follows the last of them. They are not skipped, since they can be data.
After a coincidence in a long file, the sums do not match again, and the file is imported.

**Second fix.** That missed the only subtotal of a file without a total, and subtotals of signed amounts. Their numbers are no evidence, but their labels
often are. For each of four traits, the detector adds up the table as if exactly the rows with that trait held totals: no digit, a capital initial, a final colon, and a word for totals
in one of about 20 languages. One such row without sums refutes the trait. If a trait is left at the end, the import stops and names the row.
Labels in capitals were rejected on paper as a trait: `Apple,1`, `Google,2`, `IBM,3` is a list of ranks.

**Open.** No fix is possible if the label resembles the names. `Apples,1`, `Pears,2`, `Fruit,3`, `Nails,4`, `Screws,5` is also a valid file of five
ranks, byte for byte, and [an earlier attempt](../ambiguous-import-input.md) that refused both was undone.

**Cost.** A file with a chance sum in one of its last two rows, such as the ranks 1 to 4, or in its only row with such a trait, needs `keepTotalRows`.

**Test.** `ImportInputTest.rejectsShortSumsInTheLastRow`, and the `rejects` tests of `ImportKnownIssuesTest`.

A second model's testing imported 69 variants of a file, and only the one with a total was refused for that. It found that `Summer hat` and `Totally nuts` counted as
words for totals, so a chance sum stopped the import. [A later fix](import-refuses-ordinary-words.md) accepts them.

A narrower pattern accepted them. A third model's testing (`total_words`) found that it imported short subtotals labelled `Summary`, `Summenzeile`, `Totallohn` or `Delsumman`
as data. A wrong row is worse than a refusal, so the pattern was reverted: `rejectsTheOnlySubtotalWhoseLabelExtendsAWordForTotals`.

**The open case is reported.** A second model checked the argument. It holds, because the importer sees only the file and the mapping, and both are equal in the two readings.
The case was wider than stated: a row with two text cells was never suspected, however long its sums. The command now prints each imported row that has the sums above it,
and `--expect-rows` supplies the missing fact.
