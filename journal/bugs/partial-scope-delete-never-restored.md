# A delete from a partial scope never committed again

Found by a model's testing of the backup area, with the script `backup/partial_scope_delete_never_restored`.

**How it showed.** It stayed `BASE_LOST`, with its order.

**Cause.** Its hash covers only what the device carries.

**Fix.** The receipt has the hash of what the commit really discarded.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.subtreeThatIsCarriedInPartIsDeletedAgain`.
