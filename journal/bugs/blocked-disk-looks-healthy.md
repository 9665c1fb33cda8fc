# A node with a blocked disk looked healthy, and made cluster commands time out

- **Found by:** a model's testing of the operator's tools, with `blocked_disk_looks_healthy`.
- **How it showed:** while fsync blocked on one node, `log_latency_seconds` stayed at 0.002, `/ready` was 200 and the status was healthy.
  `add-node` failed with "Read timed out" after its change had committed, and left a node without a directory.
- **Cause:** the meter sampled only finished writes, the status said nothing about the disk, and `Topology.changeCluster` answered only after it had saved the map.
- **Fix:** the answer waits at most 5 s for that save. The [hung task detector](hung-read-keeps-leader.md), which already feeds the metric, also sets
  `StatusResponse.has_hung_task`. The cluster is then not healthy, and the node is ready only if it leads, so that a bad sector cannot take the only node out of a load balancer.
- **Cost:** one new status field. The disk shows only after 20 s. The detector misses a system call that keeps using CPU time while it hangs: the script's
  library polled every 20 ms, so its rerun uses one that sleeps, as a thread in a blocked fsync does, and waits 26 s instead of 15 s.
- **Tests:** `BlockedDiskScriptTest`, `ApiServerTest.isReadyWithAHungTaskOnlyIfItLeads` and `ClusterStatusTest.isUnhealthyWhileANodeHasAHungTask`.

A second model's testing ran both scripts. The changed one has the same checks but an easier fault, and passes. With the original, `add-node` now succeeds, but the node still looks healthy and ready.
`HungTaskDetectorTest.reportsABlockedTaskThatPolls` is expected to fail.
