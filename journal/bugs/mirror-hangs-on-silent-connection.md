# The mirror hung on a silent connection to PostgreSQL

- **Found by:** a model, testing the area reports, with the script `mirror_silent_connection`.
- **Symptom:** after a failover, the connection got no replies, and the mirror waited without a message although new connections worked.
- **Cause:** no call had a deadline.
- **Fix:** `ConnectionWatchdog` looks up a call that has taken 30 to 60 s in `pg_stat_activity`, by a comment in its text. Unless the server works on it, it aborts the connection and ends its transaction. A login has 30 s.
- **Rejected by reasoning:** a timeout of the socket. It covers no write, and would end the delete of a large table or the wait behind a `CREATE INDEX` on every attempt.
- **Cost:** a second connection during long calls. A `COMMIT` has no comment, so one that takes that long counts as lost.
- **Tests:** `MirrorWriterTest.abortsACallThatGetsNoAnswerAndEndsItsTransaction` and `keepsACallThatWaitsForALock`.
