# A resent max was lost

Found by a model's testing of the backup area, with the script `backup/reordered_max_lost`.

**How it showed.** It committed without an effect, and an earlier `set` then replaced the value.

**Cause.** Relative writes observe nothing, so nothing ordered them.

**Fix.** A resent `set` applies the later resends' relative writes to its value.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.editGoesBetweenTheRelativeWritesThatWereResentFirst`.
