# A committed order was listed as refused after two restores

Found by a model's testing of the restore area, with the script `restore/older_then_newer_backup`.

**How it showed.** The newer backup held the first attempt, so the resent retry was `NOT_FOUND`, and could not
be dismissed.

**Cause.** A `resolve` assumed that its target has failed in every epoch.

**Fix.** A `resolve` from another epoch whose target has committed is `ALREADY_RESOLVED`, after which both
SDKs drop the retry.

**Cost.** None.

**Test.** `RestoreScriptTest.retryEndsIfANewerBackupHoldsItsFirstAttempt`.
