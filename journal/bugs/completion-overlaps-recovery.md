# A completion that overlapped a second recovery hid a lost debit

- **Found by:** a model's review of [the fix for second overrides](completion-hides-lost-debit.md). Another model reproduced it in the simulator. No release had it.
- **Symptom:** an override lost an order, and a second one lost its debit. The resend arrived during the second recovery, and its prepare was delayed until that had ended.
  The order committed, the stock was 100 instead of 95, and the inbox was empty. Without the delay, the recovering shard rejects the prepare.
- **Cause:** the home checked the epoch only when it loaded the upload.
- **Fix:** the evaluation of a completion aborts if the epoch has changed since then. The next upload gets `PARTLY_LOST`.
- **On real processes:** a first run used JSON resends, none of which is completed even without a second override. A second model's testing
  (`completion_overlaps_recovery`) used six nodes, a device, and proxies that dropped the epoch's announcements and the prepares. The build before the fix
  committed the order without its debit. With the fix, the attempt was aborted, and the order was in the inbox as `PARTLY_LOST`.
- **Cost:** one more upload in that case.
- **Test:** `CompletionScriptTest.completesNoOrderThatIsResentDuringTheRecoveryOfItsDebit`, which failed with the delay before the fix.
