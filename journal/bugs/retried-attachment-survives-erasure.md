# An attachment survived the erasure of its retry's target

- **Found by:** a model, testing the area back office, with `retried_attachment_survives_erasure`.
- **Symptom:** content that was uploaded with the ID of a redirected retry still downloaded after its account was erased.
- **Cause:** the content is stored under the node of the first attempt. Only the upload for a failed transaction wrote the marker by which an erasure finds such content.
- **Fix:** the upload for a redirected commit writes it too.
- **Cost:** one more object for such an upload.
- **Test:** `AttachmentTest.erasureRemovesContentThatWasUploadedForARedirectedRetry`.
