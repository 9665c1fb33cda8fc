# A lease was granted below a horizon that was being planned

Found by a model's reading, and reproduced in the simulation.

**How it showed.** A read of the oldest retained snapshot got its first page while one shard delayed the plan of the next horizon. That horizon
then passed the lease, which makes the next page `HISTORY_PRUNED` within the promised 60 s.

**Cause.** The planner collects the leases once, and did not learn of those that began before it published the horizon.

**Fix.** The request for the pins names the highest horizon of the plan. A shard sends a lease below that to the root's shard too, which orders it with
its own advance of the horizon, as it does a new consumer. If the lease is too late, the shard adopts that horizon: the first page fails, or a history ends there.
Until its first plan, a new leader does so for every timestamp before its term.

Refusing all leases below the plan's bound was rejected, because another shard's pin can keep that history for months.

**Second fix.** If the root's shard did not answer, the page was served with the local lease alone, and a horizon that was already on its way passed it.
The planner now proposes the exact horizon after it has the pins, and each shard logs how far it agrees. That replaces the bound in the request for the pins.
A lease at or above the agreed horizon needs no other shard. One below it needs the root's shard, and fails with `UNAVAILABLE` without it. That range is empty
once the horizon has arrived. It costs one more call and at most one log entry for each shard and plan, and saves the call for each page below.

Letting the shard ignore a horizon above its own lease was not built. It would pass the former test, but the next page can need a shard that has pruned.

**Cost.** One more call for each page of a read that is older than the retention period. The peer protocol has three more fields.

**Test.** `ReadLeaseScriptTest.keepsALeaseThatBeginsWhileAHorizonIsPlanned`, which failed without the fix.
`grantsNoLeaseBelowAHorizonThatHasNotArrived` has the faults of the former expected failure. That one asked for both pages to succeed, although the root's shard had
already passed the snapshot. `keepsALeaseThatBeginsWhileTheRootShardIsUnreachable` now covers an outage that begins before the proposal.

A second model's testing paged a listing on real processes with a retention of 2 s, across splits, restarts and a pause, and got every page. Without a reader, the horizons stayed
2 s old, also after a transfer and a restart of all nodes. It did not cut off the root's shard.
