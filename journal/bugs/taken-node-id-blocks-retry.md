# Another subject can take the node ID of a refused order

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

## The wrong answer is fixed

**Rejected on paper: a nonce that derives from the home key.** The server would have to recognize such a nonce, because it must still accept the random ones of queued work. So 64 bits would hold a marker, a
binding to the home key, and what makes IDs unique. With a marker of 24 bits, which rejects one queued transaction in 17 million, 40 bits remain. An intruder chooses its home key, so it needs at most
2^40 hashes, and nonces would collide after a million transactions.

**Fix.** The server treats the node as missing if this store has a failed transaction with its nonce, and the node's creator is no attempt of that work. The line then depends on the refused order, and its own retry
fails too. The check needs one lookup, and only for a node that was created above the base, or in a retry. The creator's nonce alone does not decide: an intruder can insert through a retry of its own.

The order itself still could not be retried.

## The second retry commits (N30)

The second attempt above was dropped only for that wrong answer, so it is now built. The server marks the verdict with `NAME_TAKEN` if no attempt of the retried work holds the ID.
Both SDKs and the inbox then give all inserts of the next retry new random IDs, and its dependents follow the redirects.

The mark is needed: if a forced rejoin has kept the order's node and lost its verdict, the ID is in use too, and new IDs would book the order twice.

**What remains.** The first retry still fails. Choosing new IDs whenever the view has a node with the old one would spare that, but a view cannot tell the two cases apart.

**Cost.** One lookup of a transaction, in a retry that fails. **Test.** `secondRetryCommitsAfterInsertWithTheNonceOfTheRefusedOrder`, which failed before.
