# A completion hides a debit that is lost while its home recovers

No release had it.

- **Found by:** a model's review of [the fix for second overrides](completion-hides-lost-debit.md). It was shown in the simulator, with a delayed scan, and not tried on real processes.
- **Symptom:** the recovery of an order's home scanned its debit. Before that recovery ended, an override of the stock's shard lost the debit. The resend committed, and the stock was 100 instead of 95.
- **Cause:** `recovery_epoch` is the epoch at the end of the recovery, which already includes the second override. A surviving part is the union of all scans, and never shrinks.
- **Fix:** a part consists only of what the recovery's last scan has found, and `recovery_epoch` is the epoch at the start of that scan.
  A debit that is lost before it is applied again by the completion. One that is lost later leaves the order in the inbox. Shards that are overridden
  together have begun their epochs before that scan, so their orders are still completed.
  Asking the homes for the parts of their placeholders was not built: that write would race with the scan and with the completion.
- **Cost:** two fields in the unreleased data format.
- **Test:** `CompletionScriptTest.appliesADebitAgainThatIsLostDuringTheRecoveryOfItsHome`. It has the faults of the former expected failure, which
  asked for `PARTLY_LOST`. It now checks that the debit is lost, and that the resend commits with each debit once.

A second model's testing lost the home of 296 random transactions on real processes, with a crash or a split. Each was completed or listed as `PARTLY_LOST`, and an order whose debit a later
override lost was listed. It did not time an override to fall within a recovery.
