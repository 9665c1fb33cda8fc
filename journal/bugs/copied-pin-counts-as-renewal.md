# A pinned reference that an own merge copied counts as renewed

N21. Found by a model's test, with SDK 0.2.0, of the [fix for missed renewals](repinned-reference-is-unseen.md), which caused it.

**How it shows.** A rep queues a `mergeWithChildren` that copies an ensured node with a pinned reference, and then an `expect` or delete of the copy.
Nobody else writes, and the second transaction is refused. A server of 0.2.0 commits it, and so does this release for its own SDKs.

**Cause.** That SDK records no pinned timestamps, so the history decides. The copy is a write of an unpredicted operation, and is never unchanged.

**Fix.** The guard of an `expect` follows the copy back to its source, whose ID derives from the duplicate and the copy's names. The copy counts as shown if nothing but that merge has written
either field above the effective base. Accepting every copy would miss a renewal of its source.

**What remains.** A copy below an inserted namesake, a copy of a copy, and a delete of the copy are still refused for that SDK. No derived ID leads to the source of the first.

**Cost.** Two more reads, only for such an `expect`.

**Test.** `PinnedReferenceScriptTest.expectOfAnEarlierSdkCommitsOnAReferenceThatItsOwnMergeCopied`, which was expected to fail, and `expectOfAnEarlierSdkIsRefusedIfItsOwnMergeCopiedARenewal`.
