# Frequent elections renewed a read lease for ever

Found by a model's reading of [the logged leases](read-lease-lost-on-leader-change.md), and reproduced in the simulation. No release had it.

**How it showed.** After one read, all nodes restarted every 25 s. The horizon stayed at that read for the 200 s of the test.

**Cause.** Each leader renewed the logged lease for a whole period, so it ended only in a term that outlasted one.

**Fix.** A leader keeps the inherited leases apart from its own, with their remaining time, and logs that every 2 s. An expiry date was not used, because
a step of the clocks would end the lease early.

**Cost.** 30 small log entries after an election that inherits a lease. Terms under 2 s still do not count. The record of the unreleased data format has a new field.

**Test.** `ReadLeaseScriptTest.endsALeaseAlthoughNoTermLastsForALeasePeriod`, which failed without the fix.
