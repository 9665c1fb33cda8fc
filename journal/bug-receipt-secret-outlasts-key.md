# The receipt secret outlasts a replaced cluster key

Found by a model's review, and reproduced on a node process. No release has the bug. It is fixed in part.

**How it showed.** After the cluster key was replaced, a token for `/west` presented a receipt signed with the old secret, and set a field of the root.

**Cause.** A signed resend keeps the grants of its first commit, so the signature replaces the check of grants. The secret derives from the key at
the first backup, is in each backup, and never changes. A receipt of an unknown epoch counted as a lost commit, even in a cluster that was never restored.

**Fix.** A signature counts only once a restore or a forced rejoin has begun an epoch.

**Still open.** In such a cluster, the old secret and any valid token still give write access. Revoking that token's subject ends it. These were
weighed, and none was coded:

- Deriving the secret anew at each backup. Nothing tells a forged receipt from a genuine one under the old secret, so the genuine ones would become
  unsigned too. Acknowledged work would wait in the inbox after a restore with new keys, or of the backup before the rotation.
- A second signature under the current key, which alone confers grants. Only the resends of reassigned reps would then wait. This is the fix
  to try. A failed resend must not gain that signature when its receipt is signed again.

**Cost.** None known.

**Test.** `LeakedReceiptSecretTest`. Its case for a restored cluster is expected to fail.
