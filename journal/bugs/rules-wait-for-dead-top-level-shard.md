# Under rules, orders waited for the dead shard of a top-level ancestor

Found by a model's testing of the fix in k8-stale-ancestor-bypasses-seal.md, which caused it.

## Symptom

With the shard of `/territories` down, an offline order under rules got `UNAVAILABLE` in 19 syncs over 20 s. Release 0.2.0 committed it in the first.

## Cause

Only a failed read of headers marked a shard as down. The root's shard confirms a cached top-level node, so that read never ran, and
every attempt asked the dead shard for the lock.

## Fix

If a shard does not answer an attempt that has asked for a lock on an ancestor, the upload is attempted again, and locks the edge on the parent's shard.

## Cost

Such an upload first waits until the router gives up on the shard.

## Test

`DeadShardScriptTest.enforcesRulesWithoutShardOfAncestorWhoseCachedPositionCoversTheBase`.
