# A merge of a referenced node never committed again

Found by a model's testing of the backup area, with the script `backup/referenced_merge_never_restored`.

**How it showed.** It and the next order stayed `BASE_LOST`.

**Cause.** Each reference counted as unseen.

**Fix.** A signed resend ignores the references that preceded its first commit.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.referencedNodeIsMergedAgain`.
