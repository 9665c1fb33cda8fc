# A paged diff did not keep its history

Script: `core/paged_diff_holds_no_history`. Found by a model's testing of the core server.

**How it showed.** A diff that read one page a second got `HISTORY_PRUNED` once its `from` passed the retention period.

**Cause, fix and cost.** It took no [lease](bug-read-lease-lost-on-leader-change.md).

**Test.** `ReadLeaseScriptTest.keepsTheStartOfADiff`.
