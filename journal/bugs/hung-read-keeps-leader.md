# A leader whose read never returned kept its shards

- **Found by:** a model's reading of the leader placement, and then `hanging_read_keeps_leader`, in which a preloaded library blocks `pread` for one block of a table file.
- **How it showed:** a first sync did not complete in 90 s, although two replicas were intact. `cluster status` reported a healthy cluster.
- **Cause:** a replica whose scheduler is blocked, as when it applies an entry, sends no heartbeats and is replaced. Scans and validation run on other threads, and
  the read probe times only reads of its own block that end.
- **Fix:** `HungTaskDetector` finds a task whose thread has been in native code for 20 s without using CPU time. That duration counts as the disk's latency, so the node transfers its
  leaderships until the task ends. The same sync then completed.
- **Cost:** one pass over the busy workers each second. A flush that takes over 20 s also moves the leadership.
- **Tests:** `SlowDiskTest.movesTheLeadershipOfAnIdleGroupWhileATaskHangs` fails without the fix. `SystemEnvironmentTest.reportsATaskOnlyWhileItHangsInASystemCall` covers the detector.
- **Not changed:** in the run without the fix, the node had not exited 60 s after SIGTERM. `cluster stop` kills a node after 20 s.

A second model's testing reran the script, and ran three nodes for 95 s on two overloaded cores, with retries, splits, a backup and a pause of 25 s. In 179 samples, the reported latency never exceeded 5 ms.
