# An export with a sum of over 100 characters could not be imported

Found by a model's testing of the operator's tools.

**How it showed.** After two additions of 100 nines to one field, `export` succeeded. `import` reported the node as a bad row, and exited
with 1 before it wrote.

**Cause.** A sum has any length, but a decimal in an operation has at most 100 characters.

**Fix.** The insert or `set` writes a first addend, and the same transaction adds the others. The fraction is its own addend, so the scale stays.

**Cost.** Rules and the feed see those additions. A value that needs over 10,000 of the longest addends is a bad row, which bounds the transaction.

**Test.** `ExportTest.importsSumThatIsLongerThanAnOperand`.

A second model's testing copied positive, negative and fractional sums on a root, an ensured and an inserted node, twice, and found nothing.
