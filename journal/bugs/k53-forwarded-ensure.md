# Orders behind an ensure that 0.1.0 had forwarded were refused

Part of K53. Found by a model's reading of the limits.

**How it showed.** A server of 0.1.0 forwarded a rep's `ensure` of `orders` to a merge's survivor, and the reply was lost. After the upgrade, the rep's
later orders under the ID that it had derived were refused with `NODE_MISSING`.

**Cause.** 0.1.0 found that ID's target in the verdicts of the chain. Later releases store a forwarding under the ID, and read only that.

**Fix.** If nothing is stored under an ensured ID, the resolver takes the target of the chain's own forwarded `ensure` of it. An `ensure` below such an ID
stores no forwarding either, because readers of a forwarding follow its parent. Storing the missing one afterwards was rejected: it would carry the later timestamp, which the search for a cause relies on.

**Cost.** Such work needs a grant on the survivor, and a retry of it still needs a redirect. So does an ID that had a deleted node. Each of these fails visibly, as before.

**Test.** `ReleasedOutboxTest.forwardsTheIdOfAnEnsureThatTheReleasedServerForwarded`, on a backup and a store that commit f144a83 wrote. It was seen to fail before the fix.

**Second fix.** A model's test of this fix, with a real server of 0.1.0, restored the backup taken after the upgrade. The four orders that the fix had let commit
stayed in the inbox with `BASE_LOST`, because the rule left out work with a receipt. A resend has the same chain and base as its first commit, so the rule now covers it.
`resendsWorkUnderTheIdOfAnEnsureThatTheReleasedServerForwarded` was seen to fail before.

**What remains.** A resend that arrives before other work which it needs is retried with a base above the `ensure`, and never finds it.
The receipt's redirect could replace the chain there, but it would also apply where a stored forwarding is yet to be resent. That was not tried.
`retriesAResendUnderTheIdOfAnEnsureThatTheReleasedServerForwarded` is expected to fail.

A second model's testing repeated that restore with a real server and device of 0.1.0. An insert, an `add`, an `ensure` and a reference under the derived ID committed, and were restored.
