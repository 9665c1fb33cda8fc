# The feed changed a merge after an erasure

- **Found by:** a model, testing the area connectors, with `mirror_loses_merged_orders_after_erasure` and `feed_invents_move_after_erasure`.
- **Symptom:** after an erasure of a duplicate, the event of its merge moved other nodes than the merge had, and lacked the copied fields. A mirror that was behind lost orders. After an erasure of a namesake, the event had a move that never happened.
- **Cause:** the feed planned the merge again on the snapshot before it, from which the erasure had removed names and values.
- **Fix:** `CommittedMerges` reads the headers that the merge wrote, and takes the copied fields from the snapshot after the commit. Reverts use the same steps.
- **Rejected:** storing the steps with the commit. It would not cover the merges that are already stored, and would be another copy of the values.
- **Cost:** two reads of headers for each level of a merge, in place of the lookups of names. Not measured. A copied value that the same transaction changes again is in no snapshot, so with an erased duplicate the event ends with a `set` of the final value.
- **Test:** `ErasureApiTest.feedKeepsTheStepsOfAMerge`.
