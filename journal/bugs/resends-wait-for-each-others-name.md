# Two resends wait for each other's name

Found by a model's testing of restores, on real processes (`resends_wait_for_each_others_name.py`). It is open.

**How it shows.** A rep moves `/a/i` to `/b`. In one transaction the office moves `/b/m` away and renames `i` to `x`. Then it renames `m` to `i`. `/a/x` exists throughout.
After a restore the office returns first. Its first transaction and the rep's move stay in the inbox as `NAME_TAKEN`. Nothing is lost, and in the original order all commit.

**Cause.** The rename to `x` meets `/a/x`, because the move is missing. The last rename commits, and takes `/b/i`, which the move needs. Only the failed transaction frees it.

**Not tried.** Neither can commit alone without two siblings of one name. A fix would commit the work of two devices together, or hold back a resent rename behind a failed move of its node.
The second would also hold back renames that return today.

**Test.** `RestoreGapScriptTest.resendsCommitIfEachNeedsTheNameThatTheOtherFrees` is expected to fail.
