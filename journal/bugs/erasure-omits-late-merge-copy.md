# An erasure did not list the copy that a concurrent merge had made

- **Found by:** a model, testing the area back office, in 2 of 32 races of `erasure_races`.
- **Symptom:** late work wrote the erased field before its shard knew the erasure, and a merge then copied the node. The copy kept the value, and the report did not name it.
- **Cause:** the survivors of merges were listed only as of the removal.
- **Fix:** they are listed again once every shard knows the erasure, as the copies of reverts are.
- **Cost:** none. The copy is listed and not erased, like any live node outside the target.
- **Test:** `ErasureRaceScriptTest.listsTheCopyOfAMergeThatPrecedesTheRegistration`.
