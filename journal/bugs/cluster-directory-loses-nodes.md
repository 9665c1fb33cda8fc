# A cluster's directory lost track of its nodes

- **Found by:** a model, reading the known issues of 0.4.0. N71.
- **How it showed:** after an interrupted `cluster start`, `cluster stop` left a node running, and the next start failed. After the last listed node was drained with `--no-wait` and stopped, `--cluster` reached no node.
- **Causes:** a process was known only by the pid in `cluster.json`, which is written after it starts. The joined nodes entered that file only at the end of a drain.
- **Fix:** a node's process is the one whose command line has its configuration, and the pid only saves the search. The search needs Linux. A drain lists the active nodes when it begins.
- **Failed attempt:** the command line alone. A model that tested it renamed a running cluster's directory, and a new cluster at that path took the node for its own, and stopped it.
  The process must now also write to this directory's output file (`LocalClusterTest.takesNoNodeOfARenamedDirectoryForItsOwn`).
  The two clusters still share the archive's path, so the new one then stops, and says so.
- **Cost:** asking for a node that does not run looks at all processes. Not measured.
- **Open:** a drain with `--url` names no directory, so it cannot update one.
- **Tests:** `MembershipCommandsTest.managesANodeWhosePidAnInterruptedStartHasNotRecorded` and `reachesJoinedNodesAfterTheLastListedNodeIsDrainedWithoutWaiting`.
  `reportsANodeThatItCannotStop` had cleared the pid to stand for a node of `nomadtree server`, and now starts such a node.
