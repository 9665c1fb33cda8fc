# A bulk retry committed what its author was not allowed to do

- **Found by:** a model, testing the area connectors and privacy, with the scripts `bulk_retry_commits_revoked_uploads` and `bulk_retry_uses_withdrawn_grant`.
- **Symptom:** it committed the uploads of a stolen tablet, and a delete that a withdrawn grant had stopped.
- **Cause:** the retry ran under the caller's subject, so no revocation applied. It had the grants of the store's last download, even if a later upload had presented fewer.
- **Fix:** a store's record also keeps the grants of a sync without a download, and a retry has the newest. A bulk retry leaves work that failed for its access or before a restore, and the work of a revoked author or an ended token. The commit checks the revocation again.
- **Cost:** those entries need a retry by their ID, also the ordinary refusals that a restore has stored as `FAILED_BEFORE_RESTORE`, because nothing tells them from excluded ones. `DeviceRecord` has a new field, which 0.4.0 ignores.
- **Test:** `BulkActionsTest.retriesNothingOfARevokedAuthor`, `retriesNothingWithTheGrantsOfAnEndedToken` and `retryHasTheGrantsOfTheLastSyncWithoutADownload`.
