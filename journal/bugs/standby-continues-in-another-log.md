# A standby continued in another log

Found by a model, testing the archive, with the scripts `archive/standby_skips_commits_after_move`, `archive/standby_restart_skips_gap` and `archive/promote_after_restore_elsewhere`.

**How it showed.** After the archive had moved or been emptied, `promote` exited with 0, and the cluster lacked 23 of 60 archived orders. It also promoted a standby whose source had been restored elsewhere.

**Cause.** A step stored only the numbers of its manifests, which each archive reuses. The check for a gap used a manifest in memory, so a restart passed it. Only `cluster standby` looked at whom the seal names.

**Fix.** A step stores the timestamps of its manifests and the IDs of the header, and each read of those manifests compares them. Both commands check the seal. A refusal is stored as a step, if the archive proves later commits; a mistyped location only fails the command.
A step of 0.4.0 has no timestamps. Its standby is refused if `complete_after` is above its base, which holds after any move, and otherwise gets a lasting warning.

**Not chosen.** A hash of the manifest would depend on how each release serializes unknown fields. A timestamp is as unique, and is the position that the step really uses.

**Left.** A standby that keeps reading the former location takes its source for idle. Nothing there tells of the move.

**Cost.** One more read for each poll. A standby that is ahead of a rolled-back archive cannot be promoted, as before.

**Test.** `StandbyScriptTest`, from `refusesAnotherLogForGood` on.
