# A later resend failed an earlier expect

Found by a model's testing of the backup area, with the script `backup/later_commit_refuses_resend`.

**How it showed.** An order at the old price stayed `BASE_LOST` behind the repricing.

**Cause.** The server did not know which had committed first.

**Fix.** A signed read keeps its result unless work outside its history has written the fact.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.expectationHoldsBehindALaterResendButNotBehindNewWork`.
