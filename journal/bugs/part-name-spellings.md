# A part was imported twice under two spellings of its name

No script. It was a lead from a model's testing of the tools area.

**How it showed.** Importing a directory and then a symbolic link to it duplicated its unnamed rows. Names in
NFC and NFD differed too.

**Cause.** The identity of a part was the last name of the argument.

**Fix.** It is the NFC name of the real path.

**Cost.** A part that 0.2.0 imported under another spelling counts as new.

**Test.** `ImportCompletenessTest.importsAPartOnceUnderEachSpellingOfItsName`.
