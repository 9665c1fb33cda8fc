# A standby mirror exited if it started during the first copy

- **Found by:** a model, testing the area back office, with `mirror_standby_exits_at_first_start`.
- **Symptom:** one of two mirrors that started together exited with `relation "nomadtree_mirror" already exists`.
- **Cause:** it waited for the first one's transaction on an advisory lock. `to_regclass` then still answered from the session's catalog cache that the table did not exist.
- **Fix:** it queries `pg_tables`, which reads with the statement's snapshot.
- **Cost:** a slightly larger query in each transaction. Not measured.
- **Test:** `MirrorWriterTest.standbyFindsTheStateOfAFirstCopyThatItHasWaitedFor`.
