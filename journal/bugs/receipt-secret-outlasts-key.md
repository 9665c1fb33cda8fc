# The receipt secret outlasts a replaced cluster key

Found by a model's review, and reproduced on a node process. No release has the bug. It is fixed in part.

**How it showed.** After the cluster key was replaced, a token for `/west` presented a receipt signed with the old secret, and set a field of the root.

**Cause.** A signed resend keeps the grants of its first commit, so the signature replaces the check of grants. The secret derives from the key at
the first backup, is in each backup, and never changes. A receipt of an unknown epoch counted as a lost commit, even in a cluster that was never restored.

**Fix.** A signature counts only once a restore or a forced rejoin has begun an epoch. It now has a second part, which signs the first with
a key that derives from the current cluster key, and that nothing stores. Only that part confers the grants of the first commit. A resend
does not gain it when its receipt is signed again. Without it, a resend keeps its order and its fallbacks. It is authorized by the token's grants
and those that the pin records, on each tree since the first record, because a retry no longer has the original base.

Deriving the one secret anew at each backup was rejected. All genuine receipts of the old secret would become unsigned.

**No fix is exact.** The holder of a backup and of its cluster key can run a copy of the cluster, and get any receipt that the lost one could have
issued. The restored cluster therefore treats the genuine and the forged receipts of a former key alike. For each right, it either trusts both or neither:

| Right | Decision |
|---|---|
| A grant that the cluster has no record of | Neither. The genuine resend waits in the inbox, and is retried automatically |
| A withdrawn grant that the pin records | Both, until `devices retire` or the pruning of that record |
| Passing `copyOf` and a seal on a field | Both. Otherwise each order at a lost price could wait |

**Cost.** The first row of the table. A receipt has 12 more bytes, and takes a second HMAC, of 12 bytes. Speed was not measured.

**Test.** `LeakedReceiptSecretTest`. Its case for a withdrawn grant is expected to fail, and so is the case of `ReplacedKeyScriptTest` for an unrecorded one.

A second model's testing restored twice on real processes for each of: the same key, a new key, and a rotation before and after the restore (`key_cases.py`). Edits and backorders
returned as documented. One more case of the table's first row waits in the inbox: a store that is newer than the backup has no record of the tree before a
later move. It now has an expected failure, and so has a forged receipt that passes a seal or a `copyOf` rule. `backupAloneGivesNoGrant` fails if each signature counts as a proof of grants.
