# Another subject could take the ID of a lost commit (K5)

Found by a model's testing of the known area, with the script `known/k5_lost_id_reused`.

**How it showed.** The acknowledged order was `ID_REUSED`, and in no inbox.

**Cause.** After a restore the ID is unused, and any subject can name any home key.

**Fix.** A resend with a signed receipt displaces another subject's transaction with its ID. The displaced one
leaves the inbox and later backups. IDs that derive from the store secret were rejected, because the server
cannot tell them from the random IDs of earlier SDKs.

Only a receipt of the current cluster key counts, since the holder of a backup can sign others. Without one, a transaction displaces another that was decided
after the backup, if only it has the store secret of the home key's oldest transaction, and the backup holds that one. Others learn a home key from its
transactions, so nobody can precede it. The oldest device record was rejected as that proof: a store's former user could then displace the next one's work.

**Cost.** A backup of a restored cluster reads one more key for each transaction. A contested ID without a receipt reads all locations of its home key, once per upload. Speed was not measured.

**Test.** `StoreOwnershipScriptTest.cannotTakeTheIdOfALostCommit` and `cannotTakeAnIdOfAStoreThatTheBackupKnows`.

**Open.** `cannotTakeTheIdOfALostCommitWithoutAReceipt` is expected to fail: the resend gets `ID_REUSED`. Its backup has no
transaction of the store, so nothing in it shows which of the two store secrets is the genuine one.

A second model's testing took two lost IDs with invalid transactions, on real processes after a restore with a new key (`lost_id_new_key.py`). Both orders returned
and the inbox was empty, also after a further backup and restore.

## Without signed receipts

The open case became the usual one for a store whose first transaction is lost. The server now stores an invalid copy of the resend under an ID that derives from the subject and the store secret, with its
own nodes renamed, so the office has it in the inbox. The device still gets `ID_REUSED`. The copy is not recovered work, so nothing retries it without a person.

| Option | Why not |
|---|---|
| Commit the resend under the derived ID | The store's later work names the former node IDs |
| A nonce that proves the store secret, as a tie-break only | It needs a salt in each transaction, or else two copies of a store draw the same nonce. Queued work would still lack it |
| The device queues the copy | It would be written twice, and earlier SDKs would not do it |

Test: `StoreOwnershipScriptTest.inboxGetsOneCopyOfAResendWhoseIdIsTaken`.
