# The refusal of a cycle waited for the dead shard of a mere ancestor

Script: `cycle_refusal_waits_for_dead_ancestor`. Left by [an earlier fix](dead-ancestor-blocks-outbox.md), and reproduced by a second model's testing.

**How it showed.** A rep's move and the office's formed a cycle through an unmoved node on a dead shard. Neither the move nor the order behind it got a verdict in 30 s.

**Cause.** The cycle check read only that node's edge, but `CauseFinder` then read the history of each node of the cycle.

**Fix.** It skips a node that is known only by an edge at or below the effective base, unless own work names its parent. Such a node cannot be the cause.
As [docs/limits.md](../../docs/reference/limits.md#while-a-shard-is-down) says, the upload still waits if its grants do not name the node, or the node has moved.

**Cost.** None.

**Test.** `DeadShardScriptTest.refusesCycleThroughAncestorOnDeadShard` now requires the verdict and its conflict during the outage.
`namesMoveOfAncestorOnDeadShardAsCauseOfCycle` checks that a node which has moved is not skipped.
