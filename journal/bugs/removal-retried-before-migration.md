# A removal that was retried before the migration removed nothing

A lead from a model's reading of [the fix for removals](renamed-field-drops-removal.md), reproduced by the first test below.

**How it showed.** A rep removed `phone` offline, and a rule renamed it to `mobile`. The removal was retried with consent while the value was
still in `phone`. The retry committed, and the migration then copied the value that the rep had removed. The reset of a counter
had the same fault: the migration added the old value to it.

**Cause.** The retry renamed the operation to the new field, which was still absent.

**Fix.** Both `FieldRenamer` classes keep the old name of a field that the work removes or sets to a number, while it holds a value. The retry
fails again and stays in the inbox. For a node that the view lacks, the verdict's `has_value` decides.

**Failed attempt.** Keeping the name whenever the view lacks the node left a device unable to retry such a removal at all.

**Cost.** One flag in `RenamedField`. A device that does not carry the node needs one more retry after the migration.

**Tests.** `RulesTest.removalThatIsRetriedBeforeTheMigrationKeepsWaiting` and `resetOfACounterThatIsRetriedBeforeTheMigrationKeepsWaiting`, and
"a removal that is retried before its migration keeps waiting" in `rules.test.ts`.
