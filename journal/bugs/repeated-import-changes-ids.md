# A repeated import gave its nodes other IDs after a restore

Script: `repeated_import_changes_ids`. Found by a model's testing of the operator's tools.

**How it showed.** A restore lost an import, and the operator repeated it as `restore` advises. An acknowledged order
under one of its nodes got `BASE_LOST` at each sync, and `retry-base-lost` committed nothing.

**Cause.** The placement key of `--into` and the seed of an update were random.

**Fix.** Both come from a sequence that derives from the input. A run takes the first element whose first transaction has no
verdict, so rows that were deleted are imported again under new IDs. The base is part of a transaction's content, so a run that
still meets a used ID gets `ID_REUSED` and exits with 1.

A node ID holds the index of its insert. A seed from the files alone would give the ID of one row to another if an update inserts
other rows, and an order would commit under the wrong account. So the seed of an update also covers each new node, its parent and its
references. Its `set` operations now follow its inserts, because the fields that differ depend on which devices have returned.

**Rejected on paper.** A claim transaction needs no administrator's token. But the seed is needed before the input is fully
checked, so a run that stops at a bad row would use up an element, and the repetition would select another than the lost run.

**Still open.** The IDs are random without the administrator role, and if batch 0 of an update is not in its first wave: a failed run
could then use IDs that the probe does not see, and every rerun would fail. The seed of a part holds the `valid_from` of `--into`,
which differs if the restore lost that node. `docs/import.md` lists the cases, and a retry with a redirect commits the work.

**Cost.** One lookup for each earlier import of the same input, plus one. The changed fields of an update pass through the temporary
file once more. Not measured. An import whose `--into` a `force-rejoin` has lost can now
[fail on its surviving nodes](import-after-force-rejoin.md).

**Test.** `RepeatedImportTest`. Its case without the administrator role is expected to fail.
