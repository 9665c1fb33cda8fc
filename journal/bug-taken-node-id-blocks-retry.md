# Another subject can take the node ID of a refused order (open)

Script: `core/taken_node_id_blocks_retry`. Found by a model's testing of the core server.

**How it showed.** A subject with a client of its own read a refused order's ID in the feed, and uploaded an insert with the same nonce.
The retry of the order was then `MALFORMED`: "node ID ... is already in use". The order stays in the inbox.

**Cause.** A node ID has the nonce but not the home key, and a failed transaction reserves none of its IDs.

**Not fixed.** There was no time for an attempt. A reservation would make each refusal write to the shards of its nodes, and needs
its own records in backups, splits and pruning. A retry under new IDs needs a redirect for each node in the server and both SDKs.

**Test.** `TakenNodeIdScriptTest.retryCommitsAfterInsertWithTheNonceOfTheRefusedOrder` is expected to fail. Its control passes.
