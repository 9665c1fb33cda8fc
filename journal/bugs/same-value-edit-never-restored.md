# The second of two equal edits never committed again

Found by a model's testing of the backup area, with the script `backup/same_value_edit_never_restored`.

**How it showed.** Its order stayed `BASE_LOST`.

**Cause.** A lost view was denied the rule by which the edit had committed.

**Fix.** A signed resend needs no observed value while only its own history has written the fact. A receipt
also marks a delete that had no effect.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.equalEditsAndRepeatedDeletesCommitAgain`.
