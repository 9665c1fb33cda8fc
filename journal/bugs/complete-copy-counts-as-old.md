# A copy that had lost nothing counted as rolled back

Found by seed 26750 of `RandomFaultsTest`, after the followers had begun to [exchange stamps](k4-stale-copy.md).

**How it showed.** A node started from a copy that matched its marker, and another node then lost its disk. The group waited for an override.

**Cause.** The copy lacked two commits that held only the record of a start. A peer's stamp counted those, and so proved a rollback.

**Fix.** A stamp counts only the commits with a write of some group. The copy still rejoins, because its run differs.

**Cost.** None.

**Test.** `RejoinTest.continuesFromAnOldCopyThatLacksNoWriteOfAGroup` failed before the fix.
