# A change of leader pruned the history of a running read

Script: `cluster/read_lease_lost_on_leader_change`. Found by a model's testing of replication and membership.

**How it showed.** During a rolling restart, the next page of a read near the horizon got `HISTORY_PRUNED`.

**Cause.** The 60 s leases of paged reads lived in the memory of one term. Diffs and histories took none.

**Fix.** `ReadLeases` logs the lowest lease before the page is returned, and the next leader renews it once. A diff leases its `from`, and a
history that has more versions leases its next `to`.

A new leader could instead hold the horizon for one lease period. That needs no log entry, but frequent elections would stop pruning without any read.
A history could lease the horizon itself, but then a console that polls would stop pruning.

**Cost.** A read below every current lease waits for one log entry, which runs beside its scan. Downloads take no lease. It was not timed.

A history whose page ended within the versions that its shard had scanned, as a filtered one does, still took no lease. It now makes one more call for it.

**Tests.** `ReadLeaseScriptTest`; `AdvancingHorizonTest.filteredHistoryKeepsItsNextPage`, which failed without that call.
