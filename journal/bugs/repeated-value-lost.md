# An earlier resend replaced a later one

Found by a model's testing of the restore area, with the script `restore/repeated_value_lost`.

**How it showed.** Three edits of a field all committed again, and the second one's value remained.

**Cause.** A resend was judged only by the value that its author had seen.

**Fix.** A write has no effect if a later resend has overwritten its fact.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.lastOfThreeEditsWinsAlthoughItsValueRecurs`, and `ReorderScenario`.
