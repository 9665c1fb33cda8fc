# An erased guard blamed failed own work

- **Found by:** a model's review of the checker, which ran `ErasureSimulationTest` on 1,000 fresh seeds.
- **Symptom:** a late guard on an erased field was reported as depending on a failed predecessor that was to write the field. No retry of that work makes the guard true. The contract names the field's newest write.
- **Cause:** in the rewritten history the field does not differ from the base, and for such facts a failed operation comes first.
- **Fix:** the search for an erased guard reads only the writes of its field.
- **Cost:** if a merge has forwarded the guard and nobody has written the survivor's field, the verdict is `GUARD_FALSE_AT_BASE` and no longer names the merge.
- **Test:** `ErasureRetryScriptTest.erasedGuardDependsOnNoFailedWriteOfItsField`, which failed before.
