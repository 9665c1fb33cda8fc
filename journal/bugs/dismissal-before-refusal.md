# A dismissed refusal returned to the inbox after a restore

Found by a model's testing of the restore fixes, and listed as a known issue.

**How it showed.** The office had dismissed a rep's refusal. After a restore it returned first, so its dismissal was `NOT_FOUND`. The refusal then came back.

**Cause.** Both SDKs forgot each failed dismissal.

**Fix.** They keep a dismissal that had committed and is now `NOT_FOUND`, and retry it like other lost work. It is not listed as a refusal.
Any other failure ends it, so that it cannot preempt a retry that has committed since.

**Cost.** Its retry resolves both the failed dismissal and the refusal. A second restore while it waits ends it too.

**Test.** `ResendOrderScriptTest.dismissalWaitsForItsRefusal`, which was expected to fail, and `server-faults.test.ts`.

The reverse case is in [its own file](dismissal-drops-resent-retry.md).
