# A resent retry failed ahead of its first attempt

Found by a model's testing of the backup area, with the script `backup/office_retry_before_original`.

**How it showed.** It was `NOT_FOUND` for good.

**Cause.** Only `BASE_LOST` was retried.

**Fix.** Each failed resend keeps its receipt, which makes it eligible.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.retryByTheOfficeWaitsForItsFirstAttempt`.
