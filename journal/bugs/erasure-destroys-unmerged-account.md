# An erasure destroyed an account whose merge was reverted

- **Found by:** a model, testing the area privacy, with `erasure_wipes_unmerged_account` and `erasure_deletes_unmerged_attachment`.
- **Symptom:** after a mistaken merge and its revert, an erasure of the survivor removed the fields, the history and the attachments of the other, live account.
- **Cause:** the mark of a past merge made its duplicate a member for good, and the removal cleared every live member. Content was deleted by the node in its value, which a copy shares.
- **Fix:** [rule 1](../erasure.md#six-rules). A duplicate is a member only while it has ended and its successor is one. The removal writes only to the target, and the seal drops a duplicate that is live again. The erasure lists the attachments that live copies have, and their content stays until the copy is erased.
- **Cost:** one more read of the members at the seal, and of the successors outside. Not measured. An erasure cannot start until an upgrade from 0.4.0 is finalized, because that release would delete the shared content.
- **Test:** `ErasureApiTest.sparesADuplicateWhoseMergeIsReverted`, `ErasureScriptTest.sparesADuplicateThatIsOpenedAgain` and `AttachmentTest.erasureSparesContentThatALiveCopyHas`.
