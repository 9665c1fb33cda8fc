# A paged snapshot skipped or repeated subtrees across an erasure

- **Found by:** a model, testing the area back office, with `paging_across_erasure` and `mirror_copy_across_erasure`.
- **Symptom:** an account was erased between two pages of `/v1/nodes`. Its subtree was missing or came twice, also an order that had left it and was live. A mirror's copy exited on the duplicate key.
- **Cause:** a page continues after a name, and the rewrite gives the account another name in that same snapshot.
- **Fix:** the page token has the time of the first page. A shard refuses to continue a listing in a partition whose names an erasure can have rewritten since, and the reader starts again.
- **Rejected by reasoning:** continuing exactly needs the erased name, to tell whether the node has been listed.
- **Still open:** a read of one page that makes several calls while that very step of the rewrite runs.
- **Cost:** such a read also fails if the erased node was elsewhere in the partition. Until the rewrite has ended, an earlier snapshot of it cannot be paged.
- **Test:** `ErasureRaceScriptTest.pagedSnapshotFailsIfAnErasureRenamesANodeBetweenTwoPages`.
