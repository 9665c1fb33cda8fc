# An upload that spanned a forced rejoin was judged in the old epoch

Found by a model's search for [stale copies](unsigned-commit-during-first-backup.md) in `UploadContext`, and shown in the simulation only.

**How it showed.** A clerk moved an order out of an account, and a rep who had seen that deleted the account. `force-rejoin` lost the move
while the delete waited for that shard. The delete committed, although the order was in the account again.

**Cause.** The upload kept the epochs of its start, so its lost base counted as valid. Only completions checked for a new epoch.

**Fix.** The coordinator aborts each attempt whose epoch has changed. The device's next sync gets `EPOCH_CHANGED`.

**Cost.** None known.

**Test.** `StaleUploadScriptTest.deleteOnAViewThatIsLostDuringItsUploadKeepsAnUnseenOrder`.

A second model's testing ran one forced rejoin under load on real processes, in which all 675 orders committed once. It did not try to time this race there.
