# Another subject could take the ID of a lost commit (K5)

Found by a model's testing of the known area, with the script `known/k5_lost_id_reused`.

**How it showed.** The acknowledged order was `ID_REUSED`, and in no inbox.

**Cause.** After a restore the ID is unused, and any subject can name any home key.

**Fix.** A resend with a signed receipt displaces another subject's transaction with its ID. The displaced one
leaves the inbox and later backups. IDs that derive from the store secret were rejected, because the server
cannot tell them from the random IDs of earlier SDKs. Commits without a signed receipt are still exposed.

**Cost.** A backup of a restored cluster reads one more key for each transaction. Speed was not measured.

**Test.** `StoreOwnershipScriptTest.cannotTakeTheIdOfALostCommit`.

**Open.** `cannotTakeTheIdOfALostCommitWithoutAReceipt` is expected to fail: the resend gets `ID_REUSED`.
