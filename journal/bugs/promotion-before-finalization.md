# A standby was promoted before its upgrade was finalized

Found by a model, testing the archive, with the scripts `promotion_hangs_before_finalization` and `promoted_standby_hides_later_format`.

**How it showed.** The nodes of a standby of 0.4.0 were upgraded. With an erasure in the archive, `cluster promote` stopped the first site and then waited without a message, so no site served.
With a finalized source, the promoted cluster had the later format's data at version 0, and 0.4.0 restored its backup.

**Cause.** The promotion checked the version that the nodes support. An erasure's rewrite and the format of a backup depend on the active version.

**Fix.** A promotion or a restore from an archive refuses before the seal, and names `cluster upgrade finalize`. A standby still follows without it.

**Cost.** One request. The finalization needs all of the standby's nodes, so it belongs before the loss of a site. The refusal also covers erasures that the base already has.
A standby whose nodes run both releases is not refused.

**Test.** `StandbyScriptTest.refusesToPromoteAnUnfinalizedStandbyBeforeTheSeal`.
