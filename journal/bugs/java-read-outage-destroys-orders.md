# Failing reads during one open destroyed intact orders

Found by a model's test of the store repairs, with the script `java_read_outage_destroys_orders`.

**How it showed.** Reads of `device.sqlite` failed for the rest of one open, while writes worked. The open replaced 20 of 20 intact
orders with placeholders.

**Cause.** SQLite reports a failed read as corruption, and the repair committed what it could read at that moment.

**Fix.** A read counts as damage only if it fails twice, while the first page and three quarters of all pages are readable.
Otherwise the call fails, and no row changes. A temporary failure of a few pages still looks like bad sectors.

**Cost.** A damaged store is read once more. One that has lost over a quarter of its sectors does not open.

**Test.** `FailingDiskTest.readsThatFailDuringOneOpenLoseNothing`, of which 2 of 3 cases fail without the fix.

A model's test of the fix failed 1, 2, 3, 6 or all further system calls from each call of an open and three saves on, also during the upgrade
from 0.2.0. None of 8,511 runs lost an order. In both SDKs, failed reads of the replica during an open drop it until the next sync.

Later fixes keep [that replica](read-error-drops-replica.md), and cover [a few failing pages and the store that does not open](unreadable-page-loses-orders.md).
