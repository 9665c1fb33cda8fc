# An import could not resume after a failed transaction

K55. Found by reading.

**How it showed.** After a refusal, each run got the stored verdict again, even when the cause was gone.

**Cause.** Transaction IDs are fixed, since node IDs derive from them.

**Fix.** A failure of an earlier run is followed by a retry, which keeps the node IDs and resolves the first
attempt. The IDs of the retries derive from their index, so each run walks the same sequence and adds one
attempt. A part whose `path` keys select other nodes has [its own entry](part-cannot-resume-after-path-change.md).

A dismissed transaction has no retry, so each rerun exited with 1 and named a missing node. The importer now asks for the resolution of resolved work.
After a dismissal it sends the same transaction under the next home key of a derived sequence. A node's ID has the nonce and not the home key, so the
later transactions of the plan stay valid.

**Cost.** A run resends each failed attempt. Not measured.

**Test.** `ImportCompletenessTest.resumesAfterTheCauseOfARefusalIsRemoved` and `resumesAfterARefusedTransactionIsDismissed`.

A second model's testing dismissed one transaction of an import and one of a part, each of 7,000 rows. Two reruns left each row once.
