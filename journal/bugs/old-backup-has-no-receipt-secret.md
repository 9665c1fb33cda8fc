# A backup from before the upgrade invalidated all receipts

Found by a model's testing of the operator's tools.

**How it showed.** After its restore, acknowledged edits of SDK 0.1.0 stayed in the inbox.

**Cause.** The receipt secret was random and newer than the backup. Those edits record no observed value, so they need a signed receipt.

**Fix.** A cluster without a secret derives it from the cluster key, and so does the restore of a backup without one.

**Cost.** That restore needs `--keys-from`. Commits before the first backup of 0.3.0 have no signature.

**Test.** `RestoreWithoutSecretTest`.
