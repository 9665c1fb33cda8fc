# A completion hides a debit that is lost while its home recovers

**Open.** No release had it.

- **Found by:** a model's review of [the fix for second overrides](bug-completion-hides-lost-debit.md). It was shown in the simulator, with a delayed scan, and not tried on real processes.
- **Symptom:** the recovery of an order's home scanned its debit. Before that recovery ended, an override of the stock's shard lost the debit. The resend committed, and the stock was 100 instead of 95.
- **Cause:** `recovery_epoch` is the epoch at the end of the recovery, which already includes the second override. A surviving part is the union of all scans, and never shrinks.
- **Fix:** none was coded. An earlier epoch would end the completion of orders whose shards are overridden together.
  The recovery of the stock's shard could ask the homes for the parts of their placeholders too, and report those that it lacks.
- **Test:** `CompletionScriptTest.completesNoOrderWhoseDebitIsLostDuringTheRecoveryOfItsHome` is expected to fail.
