# A clock jump made devices delete their commits (K2)

Found by a model's testing of the known area, with the script `known/k2_clock_jump`.

**How it showed.** Two of three clocks stepped by 31 days. A later restore lost three of four orders.

**Cause.** The SDKs took a difference of timestamps for an age.

**Fix.** The SDKs delete only up to the backup horizon. The server raises that after 30 days of the monotonic
time that it already logs for retention. Automatic retries have no age limit.

**Cost.** Time without a leader of the root's shard does not count. SDKs before 0.3.0 keep their own rule.

**Test.** `BackupHorizonScriptTest.commitExpiresByElapsedTimeAndNotByTheClocks`, `SyncProtocolTest`,
`AutomaticRetryTest` and `store.test.ts`.
