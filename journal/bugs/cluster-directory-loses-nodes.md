# A cluster's directory lost track of its nodes

- **Found by:** a model, reading the known issues of 0.4.0. N71.
- **How it showed:** after an interrupted `cluster start`, `cluster stop` left a node running, and the next start failed. After the last listed node was drained with `--no-wait` and stopped, `--cluster` reached no node.
- **Causes:** a process was known only by the pid in `cluster.json`, which is written after it starts. The joined nodes entered that file only at the end of a drain.
- **Fix:** a node's process is the one whose command line has its configuration, and the pid only saves the search. A drain lists the active nodes when it begins.
- **Cost:** asking for a node that does not run reads the command lines of all processes. Not measured.
- **Open:** a drain with `--url` names no directory, so it cannot update one.
- **Tests:** `MembershipCommandsTest.managesANodeWhosePidAnInterruptedStartHasNotRecorded` and `reachesJoinedNodesAfterTheLastListedNodeIsDrainedWithoutWaiting`.
  `reportsANodeThatItCannotStop` had cleared the pid to stand for a node of `nomadtree server`, and now starts such a node.
