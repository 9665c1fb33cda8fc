# Replies had `archived: true` while the store lacked the base or an erasure

Found by a model, testing the archive, with the scripts `archive/earlier_copy_gets_no_base` and `archive/earlier_copy_loses_erasure`.

**How it showed.** After the store went back to an earlier copy, a restore lacked orders that were acknowledged as archived since, or served an erased phone number.

**Cause.** The cluster trusted its own records of the last base and of each erasure's object.

**Fix.** Whenever the root's leader connects to the store, and around each base, the round lists the bases with their pages, and the erasures (`ArchiveInventory`). It writes the missing erasures before its manifest. Replies wait while the store has no base that the log continues.

**Failed attempt.** Listing only before the manifest. A store that was replaced between the two got a manifest that counted an erasure which it lacked.

**Left.** A base that somebody deletes from an otherwise unchanged store is noticed only at the next such check.

**Cost.** A few listings in the first round of a leader, and one more round for each base.

**Test.** `BaseBackupScriptTest.takesABaseForAnEarlierCopyThatLacksTheLastOne`, `ErasureRestoreScriptTest.writesAnErasureAgainToAnEarlierCopyOfTheArchive`.
