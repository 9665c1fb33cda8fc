# A revert selected by the uploader, and trusted labels

- **Found by:** a model, testing the area workweek and connectors, with the scripts `revert_author_deletes_retried_order` and `revert_trusts_label`.
- **Symptom:** the revert of an administrator's period deleted a rep's order that this administrator had retried. A commit with the label `revert` or `erasure` could not be reverted.
- **Cause:** the listing matches the uploader as well as the first author, and any client can write a label.
- **Fix:** a period compares the first attempt's author. A revert is recognized by its ID, which needs the cluster's secret, and an erasure by the stored erasure of that author.
- **Cost:** none was measured.
- **Test:** `RevertTest.leavesTheWorkOfOthersThatTheAuthorHasRetried` and `reversesAPeriodThroughItsOwnLaterWritesAndWhateverItsLabels`.
