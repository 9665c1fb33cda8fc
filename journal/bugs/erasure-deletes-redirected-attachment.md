# An erasure of a duplicate deleted the survivor's redirected attachment

- **Found by:** a model, testing the area back office, with `redirected_attachment_erased`.
- **Symptom:** a retry had redirected an attachment to an account, and a merge then copied it to the survivor. After the duplicate's erasure, the survivor's download was `NOT_FOUND`.
- **Cause:** content counted as shared only if the node in its value was erased. After a redirect, that is the node of the first attempt.
- **Fix:** each attachment of a live copy is shared, unless it was attached to that copy.
- **Cost:** the erasure can list a few more values.
- **Test:** `AttachmentTest.erasureSparesRedirectedContentThatALiveCopyHas`.
