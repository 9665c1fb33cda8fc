# A refusal, move or merge waited for the dead shard of a mere ancestor

Script: `core/dead_ancestor_blocks_outbox`. Found by a model's testing of the core server.

**How it showed.** With only `/territories` on a dead shard, a transaction that was to be refused, a move or a merge got no verdict.
The orders behind it and the downloads waited for the whole outage.

**Cause.** `Authorizer.mayReveal`, the grants on the current tree and the cycle check locked each ancestor on its own shard.
Only the rules fell back to the edge on the parent's shard. That fallback also read the child's header if the parent was ensured.

**Fix.** All of them use `CurrentAncestors.getLockedHistory`, and `WorkingTree.confirmPositionByEdge` reads no header of the child.
The cycle check stays sound: it holds a read lock on the ancestor's name, and each move, rename or end of that ancestor needs the
exclusive one. A move that does form a cycle through the dead shard [needed a second fix](cycle-refusal-waits-for-dead-ancestor.md).

**Cost.** An evaluation that locks ancestors also reads their headers without a lock in the same round. It was not measured.

**Test.** `DeadShardScriptTest`: `refusesWithConflictWithoutShardOfAncestor`, `refusesWithoutShardOfAncestorWhoseParentIsEnsured`,
`rejectsUnauthorizedEditWithoutShardOfAncestor` and `movesAndMergesWithoutShardOfAncestor`.

**Open.** In a cluster that has had a `force-rejoin`, such work still waits. An edge can there have survived a move that the header has,
so trusting it could commit a cycle. `OutageAfterRejoinScriptTest.movesWithoutShardOfAncestorAfterForcedRejoin` is expected to fail.

A second model's testing reran the script, and found no cycle and no leak on three processes. Of ten pairs of opposite moves during an outage, one move of each committed,
and none of eight moves that only a stale cached position would allow. A replay of 2,313 random moves around two kills and two pauses, 58 of them across a dead ancestor,
had no cycle. Five refusals whose ancestor had left the grants hid their conflict.

## Two attempts for a cluster that has had a `force-rejoin`

1. Trust every edge. The expected failure passed, but a cycle committed: the recovery cannot remove the former edge of a move that is older than the
   retained history, and a grant on the former path leads to that edge.
   `PrunedRejoinScriptTest.commitsNoCycleThroughAStaleEdgeWhileTheShardOfItsChildIsDown` shows it, and stays as a guard.
2. [Trust an edge that the cached header confirms](../../experiments/cached-edges/README.md), since a new epoch clears the cache. Both tests passed.
   By reading, the cache can still hold a header from before a move whose edge removal was lost: a read can complete after the cache is cleared, or
   while that move is in doubt. Neither case was reproduced or excluded. The patch was not kept, because it could replace a wait with a cycle.
   It also does not help a node that has restarted during the outage.
