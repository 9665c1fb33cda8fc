# A resent move was judged under a name that its node no longer had

Found by a model's testing of [an earlier fix](later-relocation-denies-relocation.md), which caused it, on real processes (`superseded_rename_denies_move.py`).

**How it showed.** A node's name in the backup had no `allow`. A clerk renamed it, and a rep moved it. The office renamed it again, and moved its new parent under `allow: {}`.
After a restore the office returned first, and the move stayed in the inbox as `RULE_VIOLATED`.

**Cause.** The clerk's rename was superseded and wrote nothing, so the earlier name was the backup's.

**Fix.** The earlier destination may have either the current or the earlier name. No attempt failed. If only the superseded name had a permission, the move still waits,
as [behind a superseded move](later-move-denies-resend.md).

**Cost.** A forged receipt passes with either name too.

**Test.** `ResentRuleScriptTest.moveCommitsIfASupersededRenameHadLiftedItsRestriction` failed without the fix.

A second model's testing reran the script, and 120 seeded histories of moves and renames on real processes. 114 gave the original tree, and six had work in the inbox, as before this fix. 14 forbidden operations were still denied.
