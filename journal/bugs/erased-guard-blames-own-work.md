# An erased guard was refused in the name of the rep's own addition

- **Found by:** the checker, in seed 3 of `ErasureSimulationTest`, after other changes had shifted its schedule.
- **Symptom:** a late bounded `add` on an erased field named an earlier `add` of the same queue as its cause. That one was erased too, and had written nothing.
- **Cause:** the rewritten history shows no change by another chain, so the search went on to the author's own operations.
- **Fix:** for an erased guard it ends after the other chains. The verdict is then `GUARD_FALSE_AT_BASE`, as the manual says, and its message names the erasure.
- **Cost:** none.
- **Test:** `ErasureRetryScriptTest.namesTheErasureAndNoOwnOperationForAnErasedGuard`.

## The verdict named nothing (N22)

- **Found by:** the checker, in 12 of 200 seeds of erasures.
- **Cause:** the search takes only writes that changed the field. After the rewrite, the erasure's removal replaces an absent value.
- **Fix:** for an erased guard, each write of its field counts. The verdict is now the same before and after the rewrite: `refused`, naming the removal or a later write.
- **Cost:** none.
- **Test:** the one above and `ErasureScriptTest.failsALateGuardOnAnErasedValue`, which expected `GUARD_FALSE_AT_BASE` before.
