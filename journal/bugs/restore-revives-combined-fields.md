# A restore brought back erased fields that a merge had discarded

- **Found by:** a model, testing the fixes to erasures (`restore_revives_combined_fields`).
- **Symptom:** a merge had combined the duplicate's child with its namesake, which discards the child's fields, and the duplicate was erased. After a restore to a cut before the merge, those fields were in the tree and in the feed.
- **Cause:** the fix in [restore-erases-original-of-lost-merge.md](restore-erases-original-of-lost-merge.md) took such a child out of the erasure, although the merge needs only its name.
- **Fix:** the child stays a member, and the erasure lists it in `name_keeping_nodes`. Only an ensured node that the merge copies leaves the erasure (`LostMerges`).
- **Still open, by reading:** an ensured node keeps its fields if one lost merge had copied them and a second one had discarded that copy. The report lists it.
- **Cost:** one node ID in the erasure for each such child. A resent `add` on the child is erased again, like one on the duplicate itself. Not measured.
- **Test:** `ErasureRestoreScriptTest.keepsOnlyTheNameByWhichALostMergeHadCombinedTwoChildren`.
