# A period's dry run skipped the rules of a revert whose name an earlier revert frees

- **Found by:** a model, testing the fixes to reverts (`revert_dry_run_skips_rules_for_freed_name`).
- **Symptom:** a period had deleted a node whose value a later rule forbids, and had inserted a namesake. The dry run listed the delete as `reverted`, and the real run as `failed`.
- **Cause:** the preview left out the earlier revert that deletes the namesake, which is no ancestor. It failed on the taken name, before the rules.
- **Fix:** `RevertPreview` also includes the reverts that write a previous holder of a name which an insert, ensure, move or rename takes. That holder is in the snapshot, or an earlier revert has given it the name.
- **Cost:** one lookup for each such name, which the snapshot caches. These reverts count toward the preview's 1,000 operations. Not measured.
- **Test:** `RevertScriptTest.dryRunChecksTheRulesOfARevertWhoseNameAnEarlierOneFrees`.
