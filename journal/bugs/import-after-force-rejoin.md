# An import that `force-rejoin` had partly lost could not be repeated

Script: `import_after_rejoin`. Found by a model's testing of the [derived import IDs](repeated-import-changes-ids.md).

**How it showed.** Two of four shards lost an import with the placement `spread`. Each rerun exited with 1, with "node ID … is already in use"
or `NAME_TAKEN`, until `--into` was deleted. No run exited with 0 while a row was missing.

**Cause.** The rerun sent the same transactions, whose verdicts were lost while some of their nodes or names survived.

**Fix.** If a transaction fails in a later epoch than the first, the importer reads the nodes that it writes. If some are there, it sends a retry with only the missing
operations. A retry names the IDs of its inserts, so those stay. A survivor whose parent was lost gets a move in place, which gives it an edge again.
The later waves then have another base, so a surviving verdict answers them with `ID_REUSED`. They are compared with the tree in the same way.

**Cost.** One read for each node of such a transaction, in each rerun. Not measured.

**Test.** `ImportAfterForceRejoinTest`. It uses eight paths as `--into`, because they determine which shard has what.

A second model's testing repeated nine imports with references, pins and unnamed rows on six nodes. It found that [a part fails or duplicates rows](rejoin-duplicates-part.md) if its `--into` was lost.

**Deleted.** A lost majority is now recovered by a restore of the whole cluster, so no transaction survives in part. `BatchCompletion` went with that, and so did the
`GenerationSelector` of [the later fix](rejoin-duplicates-part.md), which needed an administrator's token and gave up after three lost deletes.
