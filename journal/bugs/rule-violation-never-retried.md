# A resend that a rule stopped was never retried

Found by a model's testing of the backup area, with the script `backup/rule_violation_never_retried`.

**How it showed.** An order was `RULE_VIOLATED` although its seal was lifted again.

**Cause.** Only `BASE_LOST` was retried.

**Fix.** Each failed resend keeps its receipt, which makes it eligible. So does pending work on a lost view
that breaks a rule. A signed resend passes the seals and copies that it had passed.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RuleScriptTest.acknowledgedEditReturnsWhileItsSealIsStillInPlace`.
