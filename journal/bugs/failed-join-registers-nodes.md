# Each failed `server --join` left a node in the cluster map

Script: `failed_join_registers_nodes`. Found by a model's testing of the operator's tools.

**How it showed.** Three starts with an unwritable `--config` left the nodes 4 to 6 as `joining`. The machine then joined as node 7, on other ports.

**Cause.** `ClusterDirectory.addNode` registered the node before it wrote a file, with a new registration ID in each run.

**Fix.** It first stores a nonce in `CONFIG.registration`, and derives the registration ID from that and the options. A rerun takes the
`joining` node with that ID. The file is deleted once the configuration is written. `cluster add-node` has no such file, and adds a node in each run.

**Cost.** One synced file for each join.

**Test.** `MembershipCommandsTest.registersOneNodeHoweverOftenTheJoinFails`.

A second model's testing reran the script, and found no bug with two joins that failed alternately after their registration, a relative `--config`, or a rerun after a drain of the joining node.
