# A part was imported twice after `force-rejoin` had lost its target

Script: `rejoin_duplicates_part`. Found by a model's testing of [the completion of a partly lost import](import-after-force-rejoin.md).

**How it showed.** A part created `--into` and inserted 20 unnamed rows with `spread` placement. The target's shard lost both. The rerun exited with 0, and
left 27 to 33 rows. With named rows, each rerun failed on a taken name.

**Cause.** The IDs of a part derived from the target's `valid_from`, which the repeated `ensure` changed. The shard then put the surviving rows back.

**Fix.** They derive from the number of the target's creations, which a read can now return. The rerun has the same IDs, and commits only what is missing.
After a restore, resent work on the rows of such a part commits too.

**Left by that fix.** If a delete of the former `--into` is lost as well, the rerun imports into that one, and still duplicates the surviving rows. The importer would have to
look for the IDs of later creations.

**Cost.** The request and the reply of a read have one more field each. If that lost delete is repeated, it ends the surviving rows, whose IDs the rerun needs. It then
exits with 1, until `--into` is deleted once more.

**Test.** `ImportAfterForceRejoinTest.importsPartOnceIfTheCreationOfItsTargetIsLost` and `RepeatedImportTest.commitsOrderAfterALostPartHasCreatedItsTargetAgain`.
`importsPartOnceIfTheDeleteOfItsFormerTargetIsLost` was expected to fail.

A second model's testing reran the script on six processes, and added named rows and a writer's token (`rejoin_part_variants`). All 16 targets had their 20 rows.
It found one more case of the cost. If both the creation and a later delete of `--into` are lost, the count repeats, and the rerun exits with 1 on an ID in use,
until `--into` is deleted again. `importsPartIfTheCreationAndTheDeleteOfItsTargetAreLost` was expected to fail.

## The second fix

In all three cases, the creation count no longer names the generation of IDs that the rerun needs. In a cluster that has changed its epoch, `GenerationSelector`
now looks up the verdicts of the planned batches before the part is claimed. The recovery has given a verdict to each batch with a surviving effect.

- If they have verdicts from before the target's creation or from the recovery, and none of their effects is in the tree, the IDs are used up. It tries the next generation.
- If they have none, and one of the next three generations has, it tries that one.

Each try plans the input again. Verdicts are kept for ever, so a later rerun selects the same generation.

**Cost.** After a restore or a forced rejoin, a new part makes four look-ups for each batch of up to 2,000 operations. A used-up generation costs one more pass over the input, and a read for each row.
Neither was measured.

**Open.** Only an administrator can look up a verdict, and nothing bounds the number of lost creations. Another token, or more than three lost deletes, gives the former result.
`importsPartOnceWithAWritersTokenIfTheDeleteOfItsFormerTargetIsLost` is expected to fail. Reading each planned node of each later generation would need no
administrator, but costs three plans and three reads for each row of every new part. It was not built.

**Test.** Both former expected failures pass, and now also repeat the import. `importsPartIfTheLostDeleteOfItsFormerTargetIsRepeated` is new.

A second model's testing reran `rejoin_repeated_delete`, and the deleted targets of `rejoin_part_variants`. Each of the 11 targets had its 20 rows.
After a restore, new and repeated imports of up to 60,000 rows had each row once, also into targets that had been deleted.
