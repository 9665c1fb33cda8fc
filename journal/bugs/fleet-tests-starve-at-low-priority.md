# Two tests started real nodes at the lowest priority

- **Found by:** a run of all tests beside other load. `PartitionedCheckerTest` and `RecordedHistoryTest` failed with "node 1 did not answer within 120 s".
- **Cause:** `run-tests` gives the simulator's module the lowest priority, since a simulation has no real timeouts. These two classes start nodes, which inherited it.
- **Fix:** they run as a job of their own, at the usual priority.
- **Test:** the two classes, beside other load.
