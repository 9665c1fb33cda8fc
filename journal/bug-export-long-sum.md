# An export with a sum of over 100 characters cannot be imported

Found by a model's testing of the operator's tools. Open.

**How it shows.** After two additions of 100 nines to one field, `export` succeeds. `import` reports the node as a bad row, and exits
with 1 before it writes.

**Cause.** A sum has any length, but a decimal in an operation has at most 100 characters.

**Possible fix.** The importer would have to write such a value as several additions, which rules and the feed would see as such. Not attempted.

**Test.** `ExportTest.importsSumThatIsLongerThanAnOperand`, expected to fail.
