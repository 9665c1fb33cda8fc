# A repeated restore stopped the serving cluster and blocked the archive

Found by a model, testing the archive, with the script `superseded_restore_blocks_archive`.

**How it showed.** A restore into one cluster was killed after its seal, and a restore into another one succeeded. The first command was then run again.
It stopped the serving cluster and did not end. Neither did a later `--verify-only`.

**Cause.** The second restore had sealed the epoch of the first. The repeated run sealed the second's epoch for its own, and the planner followed that cycle of seals without end.

**Fix.** A restore refuses before it seals if its own epoch has a seal, as a promotion does.

**Cost.** One listing.

**Test.** `RestorePlanScriptTest.refusesToContinueARestoreThatALaterOneHasReplaced`.
