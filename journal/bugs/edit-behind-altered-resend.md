# A pending edit overwrote what a later write did to its own resend

Found by a model's run of the deterministic simulation, in conflict seed 5003782.

**How it showed.** A rep set a field from 20 to 1 and lost the reply. The office raised it with `max 19`. After a restore the office's resend came first and changed nothing.
The rep's resend was then recomputed to 19. The rep's pending `set 0`, which had observed 1, committed, and the office's write was lost without a refusal.

**Cause.** The newest version of the field was the chain's, so it counted as unchanged, although its value was not the one that the view had shown.
A superseded write had the same fault if the later write repeated the backup's value.

**Fix.** A write that the rules for resends have superseded or recomputed is unpredicted for later transactions, like a forwarded one.

**Cost.** Pending work behind such a write needs equality with what it observed. Otherwise it goes to the inbox.

**Test.** `HiddenByOwnWorkScriptTest.pendingEditDoesNotOverwriteWhatWasAppliedToAnOwnResend` and `pendingEditDoesNotOverwriteWhatSupersededAnOwnResend`.

**Second fix.** A model's test of this fix on real processes found that an `expectChildren` of SDK 0.1.0 still committed behind a superseded move, on a child that its view
had shown elsewhere. A move names the edges of its destination only. The guard now also fails if an own operation on a current child was mispredicted.
`unobservedExpectChildrenFailsBehindASupersededMoveOfAChild` was seen to fail before. Later SDKs record a hash of the children, and were not affected.
A second model's testing, with a real device of 0.1.0, got `CHILDREN_CHANGED` behind a superseded move, and a commit behind one that was not superseded.
