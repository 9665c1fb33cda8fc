# A part was imported twice after `force-rejoin` had lost its target

Script: `rejoin_duplicates_part`. Found by a model's testing of [the completion of a partly lost import](bug-import-after-force-rejoin.md).

**How it showed.** A part created `--into` and inserted 20 unnamed rows with `spread` placement. The target's shard lost both. The rerun exited with 0, and
left 27 to 33 rows. With named rows, each rerun failed on a taken name.

**Cause.** The IDs of a part derived from the target's `valid_from`, which the repeated `ensure` changed. The shard then put the surviving rows back.

**Fix.** They derive from the number of the target's creations, which a read can now return. The rerun has the same IDs, and commits only what is missing.
After a restore, resent work on the rows of such a part commits too.

**Open.** If a delete of the former `--into` is lost as well, the rerun imports into that one, and still duplicates the surviving rows. The importer would have to
look for the IDs of later creations. That was not attempted.

**Cost.** The request and the reply of a read have one more field each. If that lost delete is repeated, it ends the surviving rows, whose IDs the rerun needs. It then
exits with 1, until `--into` is deleted once more.

**Test.** `ImportAfterForceRejoinTest.importsPartOnceIfTheCreationOfItsTargetIsLost` and `RepeatedImportTest.commitsOrderAfterALostPartHasCreatedItsTargetAgain`.
`importsPartOnceIfTheDeleteOfItsFormerTargetIsLost` is expected to fail.

A second model's testing reran the script on six processes, and added named rows and a writer's token (`rejoin_part_variants`). All 16 targets had their 20 rows.
It found one more case of the cost. If both the creation and a later delete of `--into` are lost, the count repeats, and the rerun exits with 1 on an ID in use,
until `--into` is deleted again. `importsPartIfTheCreationAndTheDeleteOfItsTargetAreLost` is expected to fail.
