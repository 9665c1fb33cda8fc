# An erasure across the upgrade dropped a clearing from the feed

- **Found by:** a model that tested the changed erasures on real processes of both releases.
- **Symptom:** release 0.4.0 began to erase a field that was already cleared, and 0.5.0 rewrote the history. The feed then lacked the clearing, and a consumer that was behind kept the value.
- **Cause:** the rewrite marked the clearing as erased, because it had observed the value, and an event leaves such operations out. Only the transaction of a 0.5.0 erasure clears an absent field again.
- **Fix:** by [rule 4](../erasure.md#six-rules), the shard's copy of a committed removal loses only what it observed. A device's copy is still marked, so that its resend after a restore cannot meet a newer value.
- **Cost:** none.
- **Test:** `ErasureLinkScriptTest.keepsACommittedRemovalInTheFeed`.
