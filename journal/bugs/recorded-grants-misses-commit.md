# The listing of recorded grants missed a commit

Script: `access/recorded_grants_misses_commit`. Found by a model's testing of the access area.

## Symptom

`transactions find --recorded-grants` omitted an order whose district had left the rep's grant.

## Cause

The label came from cached ancestors that only had to be as new as the base.

## Fix

The label needs headers that are final through the upload's arrival. One more round reads them without locks.
The root's shard confirms top-level nodes: asking their own shards broke the bound on the shards that a sync calls. If an earlier commit is
still in progress in such a partition, the attempt takes the lock. If the shard is down and the edges do not show the node either, the commit is
labelled.

We rejected locks for every upload. Without rules, each would then be logged near the root, and stop with that shard, for the sake of a label.

## Cost

One more round for most uploads of tokens without a grant on `/`. The first ones after an ancestor's shard fails wait until the router gives up on it.
The throughput was not measured.

## Test

`CurrentPathScriptTest.labelsOnlyTheCommitAfterAncestorLeftTheGrant`.
