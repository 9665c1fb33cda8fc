# The office's retry did not follow a reassigned account

- **Found by:** a model, testing the area workweek, with the script `renamed_field_after_reassignment`.
- **Symptom:** an order was saved, its account moved, and one of its fields was renamed. The order's retry failed with `NOT_AUTHORIZED`. Only a second retry committed it, under the administrator's rules.
- **Cause:** the retry has the author's grants, but a new base. So the tree at the first attempt's base, which authorizes the author's own upload, no longer counted.
- **Fix:** a failed first attempt stores its base if the store's pin covered it. The retry's grants name that base, and the authorizer uses it as a device's own. A retry by ID also has the withdrawn grants of that base, which allow only additions. A bulk retry keeps to the newest grants.
- **Rejected by reasoning:** trusting the base without that mark would let an author name any old base, and hide a forbidden operation behind a conflict. Granting the named nodes in the office would repeat the authorizer's rules.
- **Cost:** 10 bytes for each failed first attempt, in a field that 0.4.0 ignores. Work that failed on 0.4.0 [lacks it](retry-of-old-failure-misses-moved-account.md).
- **Tests:** `BulkActionsTest.retryFollowsAnAccountThatHasMovedOutOfTheAuthorsGrants`, `retryOfARetiredStoreDoesNotFollowAMovedAccount` and `onlyARetryByIdHasTheWithdrawnGrantsOfTheBase`.
