# A bulk action did more than its dry run had shown

- **Found by:** a model, testing the area connectors, with the script `bulk_through_includes_later_attempt`, and the console rows C13 and C19.
- **Symptom:** it dismissed a later attempt with a new order, and dropped a write that had come to conflict after the dry run. The console listed 20 entries, without a sign of more.
- **Cause:** the confirmation was the filter and a timestamp, which was compared with the first attempt only.
- **Fix:** a confirmation lists the attempts and their skipped operations, and `through` is compared with the latest attempt. The home shard checks, in the queue of the home key, that no later attempt is stored.
- **Rejected:** deriving the skips again at the timestamp `through`, by reasoning. The evaluator cannot judge in the past, and the skips depend on which earlier entries commit.
- **Cost:** a real `skip` no longer takes `through`, and bulk actions need cluster version 1. Each entry is read again before its commit.
- **Test:** `BulkActionsTest.confirmationSkipsOnlyWhatItsDryRunListed` and `leavesAnEntryThatHasFailedAgainSinceTheDryRun`, and the console's test of a changed entry.
