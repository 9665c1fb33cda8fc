# A second erasure denied that a node had ever had a field

- **Found by:** the seeded test `ErasureScenario`, in 2 of its first 90 seeds.
- **Symptom:** a request for fields was refused as a whole, with "have never had the field", after an earlier erasure of one of them.
- **Cause:** the rewrite removes an inserted field without a trace. Usually the erasure's transaction leaves one, but a deleted node gets none, and a restore can lose it.
- **Fix:** a field that an erasure covers counts as one that the node has had.
- **Cost:** none.
- **Test:** `ErasureLinkScriptTest.acceptsAFieldThatAnEarlierErasureHasRemovedWithoutACommit`.
