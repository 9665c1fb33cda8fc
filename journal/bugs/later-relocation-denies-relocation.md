# A later rename stopped a resent move, and a later move a resent rename

Found by a model's testing of [an earlier fix](later-move-denies-resend.md), on real processes (`allow_cases.py`). No release has receipts.

**How it showed.** A rep renamed an account, and the office then moved it under a seal. Or a rep moved a node, and the office then gave it a name that is sealed or has
no permission. After a restore the office returned first, and the rep's whole transaction stayed in the inbox as `RULE_VIOLATED`.

**Cause.** A move keeps its node's name, and a rename its parent. A later resend had written that part of the destination, but the check only looked for later writes of the ancestors.

**Fix.** The check of the destination skips the seals that the check of the source has judged. The earlier destination of a move has the node's earlier name. No attempt failed.

**Cost.** A forged receipt passes the same checks; see [the receipt secret](receipt-secret-outlasts-key.md). Nothing changes without a signed receipt, since a seal then stops the source.

**Tests.** In `ResentRuleScriptTest`, `renameCommitsAfterItsNodeWasArchived` and both cases of `moveCommitsAfterALaterRenameToARestrictedName` failed without the fix.

In a second model's testing on real processes, 6 of 120 random histories left work in the inbox, and 18 without the fix. It found [one regression](superseded-rename-denies-move.md).
