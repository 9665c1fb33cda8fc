# An edit by SDK 0.1.0 never committed again

Found by a model's testing of the restore area, with the script `restore/old_sdk_edit_after_restore`.

**How it showed.** It stayed `BASE_LOST` without another writer.

**Cause.** It records no observed value.

**Fix.** A signed resend needs none. The old SDK stores the receipt with its verdict.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.editOfAnUncarriedFieldCommitsAgain`.
