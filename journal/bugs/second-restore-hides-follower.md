# A retry overtakes its follower after a second restore

Found by a model's testing of [an earlier fix](conflict-seed-902281.md), on real processes (`before_backup.py`), in 4 of 4 runs. It is open.

**How it shows.** An acknowledged order adds 1, and its device sets the field to 100 offline. After a restore the order waits, and the `set` commits.
A second backup is made and restored. A person's retry then gives 101. Without the second restore it gives 100.

**Likely cause, from reading.** `Chain.wasWaitingInView` loads the chain only down to the restored timestamp, and so misses the waiting attempt.

No fix was tried, and there is no test.
