# A lease was granted below a horizon that was being planned

Found by a model's reading, and reproduced in the simulation.

**How it showed.** A read of the oldest retained snapshot got its first page while one shard delayed the plan of the next horizon. That horizon
then passed the lease, which makes the next page `HISTORY_PRUNED` within the promised 60 s.

**Cause.** The planner collects the leases once, and did not learn of those that began before it published the horizon.

**Fix.** The request for the pins names the highest horizon of the plan. A shard sends a lease below that to the root's shard too, which orders it with
its own advance of the horizon, as it does a new consumer. If the lease is too late, the shard adopts that horizon: the first page fails, or a history ends there.
Until its first plan, a new leader does so for every timestamp before its term.

Refusing all leases below the plan's bound was rejected, because another shard's pin can keep that history for months.

**What remains.** If the root's shard does not answer, the page is served with the local lease alone. A horizon that is already on its way can then pass it.

**Cost.** One more call for each page of a read that is older than the retention period. The peer protocol has three more fields.

**Test.** `ReadLeaseScriptTest.keepsALeaseThatBeginsWhileAHorizonIsPlanned`, which failed without the fix.
`keepsALeaseThatBeginsWhileTheRootShardIsUnreachable` shows what remains, and is expected to fail.
