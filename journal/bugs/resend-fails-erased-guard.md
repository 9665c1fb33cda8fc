# After a restore, an erasure turned confirmed orders into holds

- **Found by:** a model, testing the area back office, with `resend_fails_erased_guard`.
- **Symptom:** orders had debited a credit within its bound, and the credit was erased later. After a restore to an earlier cut, their resends ran the fallback, or waited with `PREDICATE_FALSE`.
- **Cause:** an erased guard always counted as false.
- **Fix:** a resend's claim lists the fallbacks that ran, so each other erased guard has held, and holds again. It still writes nothing. The checker follows the manual's new sentence.
- **Failed attempt:** trusting every claim. The server makes one up for an SDK before 0.4.0, so a model's test got a pending order past its guard (`uncommitted_order_passes_erased_guard`).
- **Cost:** none. A resend of an SDK before 0.4.0, which does not list its fallbacks, keeps the former result.
- **Tests:** `ErasureRestoreScriptTest.resendKeepsTheOutcomeOfAGuardOnAnErasedField` and `RecoveredWorkTest`.
