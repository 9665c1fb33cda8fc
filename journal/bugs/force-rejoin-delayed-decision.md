# A decision that arrived after the recovery's scan was applied twice

Found by a model's reading of the recovery, and reproduced in the simulation.

**How it showed.** A shard had prepared an order, and could not reach the overridden home. The lost leader's decision arrived after the home had
scanned that shard. The resend then debited the stock again.

**Cause.** The scan did not wait for the attempts that were in doubt.

**Fix.** A shard answers no page of the scan while it holds locks from another term of the sender.

**Cost.** The recovery waits until those attempts are resolved, which a participant asks for after 250 ms.

**Test.** `CompletionScriptTest.repeatsNoDebitOfADelayedDecision` failed without the fix.
