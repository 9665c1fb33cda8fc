# A repeated close could remove a write of the next storage

- **Found by:** a model's review of [the fix for rejected saves](rejected-save-commits.md). It was shown only by its test, with mocked disk errors.
- **Symptom:** a write failed in an outage that lasted until `close`. A new `DirectoryStorage` made an equal write. A second `close` of the old one removed it.
- **Cause:** a regression of that fix. The closed storage kept its failed batch, and cut it from the log without the directory's lock.
- **Fix:** `close` forgets the batch after its attempt.
- **Cost:** none is known.
- **Test:** "a repeated close keeps the equal write of the next storage" in `log-recovery.test.ts`, which failed before the fix.
- **A second model's testing** repeated `close` on a real process whose system calls had failed. In 3 runs, the next storage kept its orders and its lock.
