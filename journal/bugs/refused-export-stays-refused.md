# A refused import of an ensured node stayed refused

Found by a model's testing of the fix in `export-root-not-ensured.md`.

**How it showed.** The import was refused because `--into` had children. After their deletion it failed with a message about parts.

**Cause.** The probe for an earlier run used up the ID of the part's claim.

**Fix.** Runs record whether they found the node empty in a sequence of claims of their own. Reading the claim instead needs an administrator.

**Cost.** One more transaction, and one request for each refused run.

**Test.** `ExportTest.importsEnsuredRootOnceTheRefusedTargetIsEmpty`.
