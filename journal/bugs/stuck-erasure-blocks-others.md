# One failing erasure stopped the others

- **Found by:** a model, testing the area privacy, with `stuck_erasure_blocks_others`.
- **Symptom:** an erasure whose late removal a rule forbade kept every erasure with a higher ID at `history`.
- **Cause:** the seals ran in the order of the IDs, and stopped at the first failure. The deletion of attachments always took the first erasure too.
- **Fix:** `ErasureErrors` records such a failure for its erasure alone, and the deletions take turns. The first removal now meets the rule, so the request fails at once.
- **Cost:** none.
- **Test:** `ErasureFailureScriptTest.rewritesOthersWhileTheLateRemovalOfOneFails`.
