# A pinned reference that an own merge copied counts as renewed

Open. Found by a model's test, with SDK 0.2.0, of the [fix for missed renewals](repinned-reference-is-unseen.md), which caused it.

**How it shows.** A rep queues a `mergeWithChildren` that copies an ensured node with a pinned reference, and then an `expect` or delete of the copy.
Nobody else writes, and the second transaction is refused. A server of 0.2.0 commits it, and so does this release for its own SDKs.

**Cause.** That SDK records no pinned timestamps, so the history decides. The copy is a write of an unpredicted operation, and is never unchanged.

**Why it stays.** The refusal loses nothing, whereas undoing that fix would let such work miss a renewal silently. Accepting every copy would miss a renewal of its source.
A proof must follow the copy back to the source's field, in the contract, the server and the checker. That was not tried.

**Test.** `PinnedReferenceScriptTest.expectOfAnEarlierSdkCommitsOnAReferenceThatItsOwnMergeCopied`, which is expected to fail.
