# Two local clusters got the same random port

- **Found by:** a run of all tests on a busy machine, in which `cluster start --base-port 0` failed in `server-faults.test.ts` with "Address already in use".
- **Cause:** the command only checked that nothing listened on the ports. Those of another cluster look free until its nodes have started, which takes
  seconds under load, and while a node is stopped. `ClusterCommandsTest` also started one cluster outside its group's range, and `MembershipCommandsTest`
  could select a port of its own stopped cluster.
- **Fix:** the command reserves the ports with symbolic links to the cluster's directory, in `nomadtree-ports-USER` under the temporary directory. So a reservation
  ends when the cluster is deleted. `add-node` reserves its ports if the cluster has random ones. If the links cannot be written, the start goes on without them.
- **Rejected on paper:** starting again on other ports does not protect a stopped node. A range for each test process does not protect it from the next cluster of the same test.
- **Cost:** two links for each node. Other users and other programs can still take a port.
- **Test:** `ClusterCommandsTest.keepsTheRandomPortsOfStoppedNodesUntilTheirDirectoryIsDeleted`. Without the fix, the second cluster starts on the first one's port.

A second model's testing started three clusters at once in a range of three base ports. A fourth was refused while they were stopped, and started once one's directory was deleted.
