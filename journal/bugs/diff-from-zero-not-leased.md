# A diff from timestamp 0 took no lease

Script: `next_page_not_leased`. Found by a model's testing of [the read leases](read-lease-lost-on-leader-change.md).

**How it showed.** With its `to` near the horizon, the next page got `HISTORY_PRUNED` within its 60 s, without any fault.

**Cause.** A diff leases its `from`, but timestamp 0 holds no history.

**Fix.** Such a diff leases its `to`. The same gap was suspected in a history whose oldest retained version has several parts, but that one has its lease.

**Cost.** One more call for each page of such a diff. It was not timed.

**Test.** `AdvancingHorizonTest.diffFromTimestampZeroKeepsItsNextPage`.
