# An import could not resume after a failed transaction

K55. Found by reading.

**How it showed.** After a refusal, each run got the stored verdict again, even when the cause was gone.

**Cause.** Transaction IDs are fixed, since node IDs derive from them.

**Fix.** A failure of an earlier run is followed by a retry, which keeps the node IDs and resolves the first
attempt. The IDs of the retries derive from their index, so each run walks the same sequence and adds one
attempt. A part whose `path` keys select other nodes has [its own entry](bug-part-cannot-resume-after-path-change.md).
One case stays open: a transaction that the inbox has dismissed cannot be retried.
`ImportCompletenessTest.resumesAfterARefusedTransactionIsDismissed` is expected to fail: the rerun exits with 1 and names a missing node.
A run with `--update` then exited with 0.

**Cost.** A run resends each failed attempt. Not measured.

**Test.** `ImportCompletenessTest.resumesAfterTheCauseOfARefusalIsRemoved`.
