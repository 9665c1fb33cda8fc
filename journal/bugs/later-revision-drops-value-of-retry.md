# A further rewrite of an erasure dropped the new value of a retry

Found by a model, testing the area erasure, with the scripts `second_rewrite_drops_value_of_retry` and `restore_drops_value_of_retry`.

**How it showed.** A rep entered a new phone number in the retry of a redacted order. After a second rewrite, or after a restore, the retry committed without it. Release 0.4.0 kept it.

**Cause.** A retry counted as late work if its store lacked the erasure's current revision. Each rewrite issues a new one, and a restore repeats the rewrite.

**Fix.** The erasure keeps its first revision, which is what shows that a store's copies are redacted. The archive's copy of the erasure is written again after the first rewrite, so a restore has that revision.
A replayed commit from after `through` is no late work, because the filter had already judged it, and the cut can lack its store's revision.

The first attempt only kept the first revision. A device's resend still lost the value, because a restore takes the erasure from the archive's copy, which preceded the rewrite.

**Left.** The resend still loses the value if the restore has no copy with the revision: for an erasure whose first rewrite 0.4.0 made, or if the cluster was lost before that write. No test covers these.

**Cost.** One more write to the archive, and one log entry, for each erasure. It was not measured.

**Test.** `ErasureLaterValueScriptTest`.
