# A removal that is retried before the migration removes nothing

**Open.** A lead from a model's reading of [the fix for removals](bug-renamed-field-drops-removal.md), reproduced by the test below.

**How it shows.** A rep removes `phone` offline, and a rule renames it to `mobile`. The removal waits in the inbox. It is retried with
consent while the value is still in `phone`. The retry commits, and the migration then copies the value that the rep had removed.

**Cause.** The retry renames the removal to `mobile`, which is still absent.

**No fix has been tried.** Both `FieldRenamer` classes could keep the old name while that field holds a value.

**Test,** expected to fail: `RulesTest.removalThatIsRetriedBeforeTheMigrationKeepsWaiting`.
