# A period's dry run checked the rules only for its first revert

- **Found by:** a model's reading of the dry run, reproduced by the test below.
- **Symptom:** the dry run listed a commit as `reverted`, and the real run as `failed` with `RULE_VIOLATED`.
- **Cause:** the evaluator has not seen the earlier reverts of a dry run, so the later ones were not uploaded.
- **Fix:** `RevertPreview` uploads each as a preview, behind the earlier reverts that write its nodes or their ancestors, and those that these need.
- **Rejected by reasoning:** uploading all earlier reverts each time is quadratic, under the locks of every node in the period.
- **Still open:** a revert that needs over 1,000 earlier operations, as in a long period on one stock, is not checked. That needs their net effect as one transaction which no rule judges.
- **Cost:** one evaluation for each revert of a dry run, which holds locks like an upload. Not measured.
- **Test:** `RevertScriptTest.dryRunChecksTheRulesOfEachRevertOnTopOfTheEarlierOnes`.
