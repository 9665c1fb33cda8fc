# Another subject can take the node ID of a refused order (open)

Script: `core/taken_node_id_blocks_retry`. Found by a model's testing of the core server.

**How it showed.** A subject with a client of its own read a refused order's ID in the feed, and uploaded an insert with the same nonce.
The retry of the order was then `MALFORMED`: "node ID ... is already in use". The order stays in the inbox.

**Cause.** A node ID has the nonce but not the home key, and a failed transaction reserves none of its IDs.

Later work that names the order's node applies to the other subject's node, if its author may write there. In a simulated cluster, a line was inserted below it.

**Attempts.** Both were coded in `Replayer`, which already redirects a retry's dependents to a substitute node.

| Attempt | Result |
|---|---|
| Each manual retry inserts under new random IDs | The test passes, but 7 of the 9 cases of `RedirectScriptTest` fail. Work that is not retried with the order, such as an offline refund, still names the old ID, and is `NODE_MISSING` |
| Only the retry of a retry that failed on a taken ID does so | The first retry still fails, and the second commits. A later line that names the old ID then commits below the other subject's node, and the order lacks it |

The second turns a visible refusal into an order that looks complete and is not, so it was dropped. A tombstone cannot forward the old ID, because a live node has it.

Only a reservation would keep the ID. Each refusal would write to the shards of its nodes, and wait for them, and the records would need their own handling
in backups, splits and pruning. It was not built. Deriving the nonce from the home key would reject the queued work of released SDKs.

**Test.** `TakenNodeIdScriptTest.retryCommitsAfterInsertWithTheNonceOfTheRefusedOrder` is expected to fail, and its control passes.
`lineOfTheRefusedOrderDoesNotCommitBelowTheOtherNode` is expected to fail too.
