# `cluster status` failed after a rolling restart

- **Found by:** a run of all tests on a busy machine, in which the commands of `docs/guides/rotate-keys.md` failed with "a shard has no leader".
- **Cause:** the command asked each node once. A restarted node gets its shards back 5 s after it has caught up, and no node serves them during the transfer.
  On two overloaded cores, that took 190 to 310 ms, and came about when `cluster start` returned. The failed run kept no node logs, so this is the cause that was reproduced.
  `force-rejoin` had the same check against overriding a shard that has a leader, and `simulate --cluster` against a cluster that does not serve.
- **Fix:** the three commands ask again for up to 10 s while a shard has no leader.
- **Measured:** both versions ran `cluster status` in a loop during six restarts of one cluster on two busy cores. It failed 49 of 1,877 times before, and 0 of 1,831 after.
- **Cost:** if a shard really has no leader, they take 10 s longer.
- **Test:** `LeaderChangeTest`, whose two cases fail without the fix.
- **Not changed:** `/ready` describes one moment, so a transfer can begin just after it has answered 200.

A second model's testing killed one of three nodes: `force-rejoin` refused, and `cluster status` passed. Without a majority, `cluster status` failed after 11.5 s.
