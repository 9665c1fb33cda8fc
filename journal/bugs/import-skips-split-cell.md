# The rest of a split cell was skipped

Found by a model's testing of the fix in `import-refuses-index-column.md`.

**How it showed.** Under the header `id,price,,note`, the row `a,1,50,` stored the price 1, with exit code 0. Release 0.2.0 rejected it.

**Cause.** Every unnamed column before the last named one was skipped.

**Fix.** Only those before the first named one are.

**Cost.** An unnamed column with data between named ones needs a name, as in 0.2.0.

**Test.** `ImportInputTest.rejectsUnquotedDelimiterBeforeAnUnnamedColumn`.
