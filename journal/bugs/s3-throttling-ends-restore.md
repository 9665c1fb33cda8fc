# A restore failed on a throttling S3 server

Found by a model, reading bug reports of similar systems, with the script `reports/restore_throttled`.

**How it showed.** With a fifth of the requests answered by 503, no run of `restore` finished.

**Cause.** The S3 client made its default few attempts, and one failed request ends the command.

**Fix.** A request has 12 attempts within 2 minutes, at most a second apart.

**Cost.** A node reports an S3 server that refuses connections some seconds later.

**Test.** `S3RepliesTest.repeatsThrottledRequest`.
