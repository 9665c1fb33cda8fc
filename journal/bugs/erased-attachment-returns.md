# An erased attachment returned with an earlier copy of the archive

Found by a model, testing the area archive, with the script `erased_attachment_returns_with_archive`.

**How it showed.** After an erasure was complete, the store went back to an earlier copy, or the cluster returned to a former location. The content downloaded again, and entered backups.

**Cause.** An erasure deleted its attachments only until it was complete.

**Fix.** Each erasure records the [gap](replaced-archive-releases-attachments.md) that its last deletion has covered, and deletes its attachments again after a later one.

**Left.** The content can be read for the seconds until the cluster has noticed the change. The old bases and segments of such a store keep the erased values until the retention deletes them.

**Cost.** After a move or a dropped queue, the root's leader lists the attachments of all erasures once. It was not measured.

**Test.** `ErasureRestoreScriptTest.deletesAnErasedAttachmentThatReturnsWithAnEarlierCopyOfTheStore`.
