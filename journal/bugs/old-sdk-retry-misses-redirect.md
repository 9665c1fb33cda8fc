# A retry by SDK 0.1.0 credited the old account of a redirected order

- **Found by:** a second model's testing of [`NODE_REDIRECTED`](automatic-retry-ignores-redirect.md), with the TypeScript SDK of 0.1.0 on real processes.
- **Symptom:** a refund was refused because the office had redirected its order. A person's unchanged retry then committed it on the old account. No restore was needed.
- **Cause:** such a retry names no first attempt, so the guard took it for new work that had seen the redirect.
- **Fix:** the guard takes the first attempt from the leading `resolve` operations.
- **Cost:** that SDK records no redirects, so only the inbox or a current SDK can keep the old account. The same holds for SDK 0.2.0.
- **Wrong guess:** this file and the README said that SDK 0.1.0 records no epoch, and so misses the redirect of another store's order after a restore. It does record one.
  On real processes, the retries of both SDKs of 0.1.0 fail with `NODE_REDIRECTED`. `RedirectScriptTest.retriesOfAnEarlierSdkMissNoRedirectOfAnotherStoreAfterARestore` passed without any change.
- **Test:** `RedirectScriptTest.retryOfAnEarlierSdkCommitsOnlyOnTheNewAccount`, which failed without the fix.
- **Another model's testing** confirmed that the guess was wrong, on real processes: with pending and acknowledged refunds, first uploaded before or after the redirect.
