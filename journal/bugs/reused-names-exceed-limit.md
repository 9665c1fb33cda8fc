# After a backup, a transaction that reused many names was invalid

Script: `reused_names_exceed_limit`. Found by a model's testing of the core. No release has the bug.

**How it showed.** A price list whose entries took the names of archived ones got `LIMIT_EXCEEDED`.

**Cause.** The headers of the former holders are optional facts, and passed their limit of 16 MiB. Only a transaction with a delete or merge
then ran again without optional facts.

**Fix.** It runs again whenever the attempt has used optional facts.

**Cost.** Such a transaction takes two attempts, and its receipt lists no former nodes.

**Test.** `LargeDeleteTest.insertsCommitIfTheFormerHoldersOfTheirNamesExceedTheOptionalFacts`.
