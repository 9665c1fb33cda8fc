# A retry showed the fallback of its first attempt

- **Found by:** a model's testing of the clients, as a lead, reproduced by the tests below.
- **Symptom:** the stock had run out since the first attempt. Until its verdict, the retry showed a stock of -1 and no hold.
- **Cause:** a replayed operation kept its `predicts_fallback`, which the view follows.
- **Fix:** a person's retry and its dependents predict on the current view. An automatic retry does not, because a resend repeats its first outcome.
- **Contract:** it required a replay to keep that flag, so the simulation's checker reported the first version of this fix. Both now exempt it.
- **Cost:** the inbox reads the counter of each such operation. Speed was not measured.
- **Tests:** `RetryRedirectTest.viewShowsTheFallbackThatRunsOnTheNewTarget`, and "shows the fallback of a retry as the current view decides it" in `retry.test.ts`.
