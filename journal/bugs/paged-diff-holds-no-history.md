# A paged diff did not keep its history

Script: `core/paged_diff_holds_no_history`. Found by a model's testing of the core server.

**How it showed.** A diff that read one page a second got `HISTORY_PRUNED` once its `from` passed the retention period.

**Cause, fix and cost.** It took no [lease](read-lease-lost-on-leader-change.md).

**Test.** `ReadLeaseScriptTest.keepsTheStartOfADiff`.

**A lead that was no bug.** A model's reading noted that `TreeRequests.leaseTimestamp` ignores its reply. The call waits and throws on
any failure, the shard answers only once the lease is logged, and the reply to an empty comparison has no content.
