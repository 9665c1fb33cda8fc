# Background tasks failed in silence

- **Found by:** a model's review of the causes of earlier bugs, from reading.
- **How it showed:** while a shard is down, the retention horizon stays, and nothing said why. The same held for any lasting error in pruning, the upkeep of indexes, the deletion of a split's leftovers and the check for a seal.
- **Cause:** each of these loops had its own error callback, and most only scheduled the next run.
- **Fix:** each passes its runs through the `TaskMonitor` of its leader. A task whose runs have all failed for 30 s is in the log, in `ReplicaStatus.failing_tasks`, `cluster status`, the console and the metric `shard_failing_tasks`.
  It does not change `healthy`, because the horizon's next run can be ten minutes after the repair, and upgrades wait for that flag.
- **Swallowed defects:** the search for renamed fields caught every `IllegalStateException`, and now catches only a missing header, which half of a failed merge explains. Two optional lookups of a sync ignored every exception, and now log one without an error code.
  A replica that could not be deleted is logged.
- **Rejected:** halting the node for a broken invariant in a read. The client's repetition would end the other nodes too. It is logged as an error, and the request gets `INTERNAL`.
- **Cost:** none measured. A new leader starts without a record, and a run that never ends is not a failure.
- **Test:** `TaskMonitorTest`, `FailingTaskScriptTest`. The swallowed defects have no test, since no input is known to cause one.
