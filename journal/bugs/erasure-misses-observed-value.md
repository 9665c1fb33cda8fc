# A later edit kept a redirected value as what it had observed

- **Found by:** `ErasureScenario`, in 1 of 500 seeds. The scenario had then been changed to avoid the case, and a model's review removed that allowance.
- **Symptom:** a rep edited a field twice, and both edits were refused. Only the first was redirected to an account that was then erased. The second still had the first value.
- **Cause:** the second edit names no erased node, and its verdict does not link the first.
- **Fix:** its queue does. `ObservedWrites` goes back through the pending predecessors to the last `set` of the field, and removes the observed value if that one was redirected to an erased field.
- **Failed attempt:** considering only failed edits. A model's test showed that the later edit usually commits (`committed_edit_keeps_redirected_value`).
- **Cost:** for a store with such a redirect, the last scan reads up to 1,000 predecessors of each edit, and a find causes a second rewrite. Not measured. The later edit's retry needs consent.
- **Tests:** `ErasureLinkScriptTest.erasesTheRedirectedValueThatALaterEditHasObserved`, `erasesTheRedirectedValueThatACommittedEditHasObserved`, and `ErasureScenario`.
