# A revert or the office's retry wrote a value back during its erasure

- **Found by:** a model's reading of the erasure's steps.
- **Symptom:** a request that read the value after its removal, and uploaded after the rewrite, wrote it again. So did a retry that was redirected to the erased node. A revert just before the registration left a live copy that the report did not list.
- **Cause:** the home shard judged these uploads by their base and by the progress at their arrival. Neither shows what the office had read.
- **Fix:** [rule 5](../erasure.md#six-rules), in `UploadFilter`. The server enters no value, so its retry is late unless a stored attempt has a new one. A retry that is redirected to a member is late. A revert names the count of the erasures that it has seen, and fails if the shard has more. The sweep lists the copies of reverts up to `through`.
- **Wrong guess:** that a revert can set an erased field of a live node again. The removal is a later write, which the revert spares. Only the copy of a deleted node is at risk.
- **Cost:** a new value that a device enters for the target of its own redirect [was dropped too](redirected-retry-drops-new-value.md).
- **Test:** `ErasureRaceScriptTest`.
