# Overlapping queries kept a recopy waiting for good

- **Found by:** a model's reading of [the fix that alters tables in place](mirror-recopy-blocks-readers.md).
- **Symptom:** a recopy with a new mapping never began or never committed, while queries of over 0.2 s overlapped.
- **Cause:** each attempt gave up its lock request after 0.2 s, and new queries then entered.
- **Fix:** `AlterationTimeout` doubles the timeout each time that all blocking queries have ended and others block. The attempts lock the tables in a random order, so that one matches a join's.
- **Rejected by reasoning:** doubling after every attempt. Behind one query of an hour, it would block all other readers for half an hour, where waiting is enough.
- **Cost:** PostgreSQL alters a table only without readers, so with overlapping queries some wait as long as one of them runs. Past `deadlock_timeout`, a join of two altered tables can be the one that fails.
- **Tests:** `MirrorWriterTest.altersATableWhoseQueriesAlwaysOverlap` and `escalatesTheLockTimeoutOnlyIfTheQueriesOverlap`.
