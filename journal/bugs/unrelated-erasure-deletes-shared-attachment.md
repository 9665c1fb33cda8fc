# The erasure of an unrelated node deleted a live attachment

Found by a model, testing the area archive, with the script `unrelated_erasure_deletes_shared_attachment`.

**How it showed.** A refused attachment was retried, and a merge copied it to a survivor. The duplicate's erasure kept the content. The next erasure of any other node deleted it, with its receipt.

**Cause.** Each erasure visits the markers of all failed work. It took redacted work as erased, whichever erasure had redacted it, but read only its own list of shared attachments.

**Fix.** Redacted work loses its content only if no erasure lists that as shared. The survivor's erasure still deletes it, by the node in the value or by the redirect's target.

**Cost.** One pass over the root's erasures for each marker of redacted work. It was not measured.

**Test.** `AttachmentTest.unrelatedErasureKeepsTheSharedContentOfRetriedWork`.
