# A transaction at the limits could not be retried whole

- **Found by:** a model's testing of retries.
- **Symptom:** the retry of 250,000 operations was `LIMIT_EXCEEDED`. So was that of a transaction close to 16 MiB.
- **Cause:** a retry adds a `resolve`, a flag to each operation and an ID to each insert, and had the limits of a first attempt.
- **Fix:** a retry can have 250,001 operations and 24 MiB. The log entry's limit of 47 MiB for a transaction with its effects is unchanged.
- **Cost:** a node can hold a larger transaction. The limit on requests is unchanged.
- **Tests:** `RetryConsentTest.retriesATransactionWithTheMaximumOperationCount` in `client`, and "retries a transaction of almost the maximum size"
  in `retry.test.ts`.
