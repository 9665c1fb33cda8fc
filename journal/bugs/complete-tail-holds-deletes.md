# The replay of a complete tail left deletes in the inbox

- **Found by:** a model, testing restores, with `replay_holds_committed_deletes`.
- **Symptom:** after `restore --at --replay`, the delete of a referenced node, a repeated delete, and one that had passed without its hash all waited. The rest of the tail then ran on the wrong tree, so an insert of the freed name waited too.
- **Cause:** a tail's views are lost, so its guards accepted only what an operation had observed. That is needed if an earlier commit is missing, and the replay did not know whether one was.
- **Fix:** the plan says up to which timestamp the archive has every commit. Up to there, and until a transaction is excluded, waits or gains a fallback, the tree is the original one. The guards that compare with the author's view are then left out.
- **Rejected by reasoning:** leaving them out in every tail. Behind an excluded or lost move, a delete would discard the child that had left. `holdsADeleteBehindAnExcludedMove` holds that.
- **Failed attempt:** the first fix took a tail with an erasure for complete. A model's test of it, `replay_after_erasure_discards_orders`, lost an order: the erasure is repeated at the cut, so a merge found no namesake, and a later delete discarded what it had left behind. An erasure after the cut now disables the rule.
- **Limits:** the first difference ends this for the whole rest of the tail, also for unrelated nodes. It never applies to a salvage, or in a later epoch than the cut's. Work whose grant held only at its base still waits.
- **Cost:** none for other work. Not measured.
- **Tests:** `CompleteTailScriptTest.repeatsADelete`, whose three cases failed before, and `holdsAMergeOfErasedNames`, which failed with the first fix.
