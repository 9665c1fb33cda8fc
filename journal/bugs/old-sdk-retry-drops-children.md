# An earlier SDK retried a merge without its children

Script: `backup/old_sdk_retry_drops_children`. Found by a model's testing of backups and upgrades.

**How it showed.** An office device with the TypeScript SDK 0.1.0 retried another device's refused
`mergeWithChildren`. The retry committed, and the duplicate's three orders ended.

**Cause.** That SDK decodes a transaction into its own types, and drops `with_children`.

**Fix.** A released SDK cannot be changed, so the server fails the retry (`EarlierSdkRetries`). It recognizes one that
names no first attempt, resolves a transaction with a `mergeWithChildren`, and has a plain merge without an observed hash.
The verdict is `invalid` with `UNSUPPORTED_VERSION`, and the original stays in the inbox.
[The general rule](new-sdk-merge-on-old-node.md) keeps later releases from doing the same.

Failing every merge in such a retry would need no fact about the original, but would also fail correct retries of plain merges.

**Cost.** A `resolve` now parses its failed target once. That was not timed.

**Test.** `StoredVerdictTest.failsAnEarlierSdksRetryOnlyIfItHasDroppedWithChildren`. The script passes unchanged,
because the retry fails with a verdict, and the script then compares the orders.
