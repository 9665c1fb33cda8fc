# A cursor of a lost epoch advanced the timestamps

Found by a model's testing of the known area, with the script `known/seed_720006257_old_cursor`.

**How it showed.** The restored cluster jumped 32 days ahead, the device deleted its resends, and a second
restore lost three of four orders.

**Cause.** A download recorded its cursor's watermark as issued before it checked the epoch.

**Fix.** A cursor counts only as far as its epoch shares the current history. The deletion is
[K2](k2-clock-jump.md).

**Cost.** Speed was not measured.

**Test.** `BackupHorizonScriptTest.cursorOfALostEpochDoesNotAdvanceTheTimestamps`.
