# A resend waited for its interval although its missing node had arrived

**Found by** a model's review of the checker, in the `resend` seed 74000145.

**How it showed.** After a restore, a transaction renamed one node and referenced another, whose insert had not been resent. It failed eight
times. Then the insert arrived and the device downloaded it, but sent no retry. Nothing was lost, but the work could wait for as long again as it already had.

**Cause.** The first guess, that the SDK's trial misses reference targets, was wrong. Later resends had renamed and deleted the first node. The SDKs
skipped the interval only if the view had every node that the transaction names, which could never happen again.

**Fix.** For a signed receipt, both SDKs already ignored the conflicts of all operations but the one that had failed, because the server
leaves superseded operations without effect. They now also require only the nodes of that operation.

**Cost.** More work qualifies for the up to 64 attempts without an interval. If the failed operation itself names a node
that the view lacks, only the server can judge it, so the documented intervals still apply.

**Test.** `ReceiptScriptTest.resendThatAlsoNamesAnEndedNodeCommitsOnceItsMissingNodeArrives`, and the same case on a real
server in `server-faults.test.ts`. Both failed without the fix.

**Second fix.** In the `resend` seed 71002675 the missing node arrived together with a later rename, so the waiting rename had a conflict on the view. A signed resend
that had failed on a missing node is now sent whenever the view has its nodes. `supersededResendCommitsOnceItsMissingNodeArrives` and the extended TypeScript test failed before.

**Open.** In the `resend` seeds 82005140 at 191b69c7, 83038823 at ecced2c0, and 84003513 and 84021089 at b5a8acda, the missing node arrived and was deleted between two syncs. No download shows such a node, so the device
cannot tell that from its absence, and waits for its interval. `resendCommitsOnceItsMissingNodeHasArrivedAndEnded` is expected to fail, and the test beside it shows the later commit.
