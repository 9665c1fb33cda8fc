# An erased subtree took late work after a restore

- **Found by:** a model, testing the area privacy, with `restore_reopens_erased_subtree`.
- **Symptom:** after a restore to a cut before an erasure, an offline note committed below the nameless account, and was in the tree when the state was `erased`.
- **Cause:** a restore repeats the rewrite, and not the delete. Late work is safe only because the delete refuses it.
- **Fix:** `ErasedSubtreeGuard` fails work from before the erasure that would put a node below an erased one, unless that work had committed. It then waits in the inbox, and is erased once it is resolved.
- **Rejected:** repeating the delete. At the cut the subtree can hold accounts that were moved out later, and resent orders need their parents.
- **Cost:** in a restored cluster, one lookup in a hash map for each insert and move.
- **Test:** `ErasureRestoreScriptTest.keepsLateWorkOutOfASubtreeWhoseDeleteIsLost`, and `resendsTheInsertOfANodeThatLeftTheErasedSubtree` for the exception.
