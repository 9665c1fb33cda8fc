# After the first backup, a large delete was invalid or ended nodes

Scripts: `region_delete_after_backup` and `photo_deletes_rejected`. Found by a model's review of the byte limits. No release has the bug.

**How it showed.** One transaction that deleted 60 unchanged photos of 1 MB, or a region of 100,000 order lines, got `LIMIT_EXCEEDED`. Release 0.2.0 commits both. With 180,000 lines of short fields, two of three nodes with heaps of 1 GB exited.

**Cause.** A signed receipt has the hash of what a delete discarded. Reading all those facts and texts, which no guard needs, counted toward the commit limits and filled the coordinator's heap.

**Fix.** Rounds that ask for such optional facts share 16 MiB in an attempt, which the shards also enforce. Past a limit, the chunk is halved, and a single transaction runs again without them before it can be invalid.

**Cost.** The receipt of such a transaction has no hash, as was already so above 32 MiB. If a restore loses it and its author did not carry all that it discarded, the resend can need a retry from the inbox. Speed was not measured.

**Test.** `LargeDeleteTest`.

**Open.** `LargeResendTest.deleteOfOver16MibOfUncarriedPhotosCommitsAgain` is expected to fail: with 20 photos the resend is `BASE_LOST`. It passes with 10.
