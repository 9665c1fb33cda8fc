# A concurrent revocation and reinstatement left shards in different states

Found by a model's reading of the operator's tools.

**How it showed.** In the simulator both requests succeeded, and the subject stayed revoked on some shards only.

**Cause.** Each request writes to all shards in parallel, and nothing ordered the two.

**Fix.** `DeviceUpdater` reads all shards after its writes, and repeats them until the shards agree. The request that makes the last
write reads the final state, so it succeeds only if that is uniform. After 20 attempts it fails with `UNAVAILABLE`. As before, a failed
request must be repeated. A version on each revocation would need tombstones in the data directory and in backups, and was not built.

**Cost.** One more call to each shard, which returns its revocations and token endings. Not measured.

**Test.** `ConcurrentRevocationScriptTest`.
