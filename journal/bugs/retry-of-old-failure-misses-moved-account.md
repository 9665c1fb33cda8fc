# The first retry of work that had failed on 0.4.0 did not follow a moved account

- **Found by:** a model's reading of [the fix for newer work](retry-loses-grants-at-base.md).
- **Symptom:** the office's retry failed with `NOT_AUTHORIZED`, and only a second one committed the order.
- **Cause:** release 0.4.0 stored no mark that the store's pin had covered the base.
- **Fix:** it did store whether the upload had used recorded grants, which only a pin allows, so such work has its base. Other work has the tree at its upload, on which the author's token was judged.
- **Still open:** work that had failed before its first operation on an account that had already moved. Nothing stored tells its base from one that a client has made up, so it needs the second retry.
- **Cost:** none for a sync.
- **Test:** `RetryAuthorityTest`.
