# An erased duplicate took the survivor's attachment with it

Found by two models, testing the areas archive and erasure, with the scripts `restore_drops_shared_attachment` and `erased_duplicate_deletes_pending_photo`.

**How it showed.** A merge had copied an attachment's value to the survivor, and the duplicate was erased. A restore into another archive and `attachments copy` dropped the content, and exited with 0. If the content was still on its device, the device deleted it.

**Cause.** Only the sweep read the erasure's list of shared attachments. An upload and a copied object were judged by the marks and the redacted transaction, and a device deletes the content of a value that its record loses.

**Fix.** The marks carry that list, and uploads and copies honor it. The redaction of a device's record keeps a `set` of a shared attachment, without its observed value. So no SDK had to change. An erasure of the survivor covers the value again.

**Cost.** One more shard call for an upload whose transaction is redacted.

**Test.** `AttachmentTest.keepsContentThatAMergeHasCopiedFromAnErasedDuplicate`.
