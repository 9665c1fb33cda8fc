# `--cluster` failed once joined nodes had replaced all listed ones

- **Found by:** a model's testing of the operator's tools, with `joined_nodes_are_unreachable`.
- **How it showed:** after three `server --join` and the drain of all founders, `cluster status` and `export` reached no node, and `add-node` missed `node-3/node.json`.
- **Cause:** `LocalCluster.forgetNode` kept the last entry of `cluster.json`, and added no joined node.
- **Fix:** if no listed node is active, it lists the map's active nodes, with an empty `dataDirectory`. The last node's configuration stays as `node-template.json`.
- **Cost:** one status request for each drain. A drain with `--no-wait` or `--url` does not edit `cluster.json`, as before.
- **Tests:** `MembershipCommandsTest.reachesJoinedNodesAfterTheLastListedNodeIsDrained`.

A second model's testing reran the script, which passed. The bug remains if the last listed node is drained with `--no-wait` or `--url`, and then stopped.
`drain --cluster` before the stop avoided it, and `cluster start` with that node's directory repaired it. No fix was attempted before the release;
`reachesJoinedNodesAfterTheLastListedNodeIsDrainedWithoutWaiting` is expected to fail.

The first test failed once in CI on an overloaded machine, with a refused connection. A delay of 10 s before the joined node opens its HTTP port gives the same failure:
the drain ends before that node has finished starting. The test now waits for that start, and passes with the delay.
