# A retry's base decided the age of its values

- **Found by:** a model, testing the areas privacy and archive, with `device_retry_restores_erased_value`, `erasure_blocks_server_retry` and `forwarded_add_survives_erasure`.
- **Symptom:** a retry that a device made during the rewrite brought the erased number back, or kept it in the store. After a restore, the server's retry of a newer value was redacted and failed. An addition that a later merge forwarded stayed in the tree and left the feed.
- **Cause:** a retry was judged by its own base, and by whether the rewrite had ended at its upload. Stored transactions followed redirects at any timestamp, and records only up to `through`.
- **Fix:** [rule 5](../erasure.md#six-rules). A retry has the base of its first attempt, unless its device has acknowledged the erasure. Redirects count up to `through`, like the records.
- **Cost:** a retry in an erased partition reads its first attempt. A first attempt on another shard is unknown, so the earlier rule applies to it.
- **Test:** `ErasureRetryScriptTest`.
