# An old copy passed at its second start

`disk_faults`. Found by a model's testing of the [fix for old copies](old-copy-after-empty-start.md), on real processes.

**How it showed.** Two nodes rebooted, one with an old copy of its disk, and the shards waited. Then both rebooted with fresh copies of their old disks.
The cluster served without three acknowledged orders. In the simulation, two starts with empty directories before the old copies did the same.

**Cause.** A peer keeps the last stamps of two disks. Each wrong start replaced the one whose count of commits proved the copy old.

**Fix.** A disk that is shown a higher count of its node continues from that count, in a new run. So every later stamp proves at least the same copies
old. The real volume has at least that count, and still rejoins without an override.

**Cost.** One more fsync after such a start.

**Test.** Both cases of `RejoinTest.waitsIfOldCopiesReturnAfterSeveralOtherDisks` failed before the fix.
