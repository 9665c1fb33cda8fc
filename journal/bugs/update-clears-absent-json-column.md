# An update cleared a field that a JSON Lines file left out

No script. It was a lead from a model's testing of the tools area.

**How it showed.** `--update` removed the field from each matched node, and exited with 0.

**Cause.** A missing property is a null, also if every line lacks it.

**Fix.** If no line has the property and the update would remove its field, the command stops.

**Cost.** A file that really clears a field everywhere needs one explicit `null`.

**Test.** `ImportCompletenessTest.removesAFieldOnlyIfSomeJsonLineHasItsProperty`.
