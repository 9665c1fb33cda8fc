# An archive that was replaced before the finalization voided no confirmation

Found by a model, testing the area archive, with the script `gap_before_finalization_is_lost`.

**How it showed.** All nodes ran the new release, the store was emptied, and a base repaired it. After the finalization, an upgraded device did not upload again, and deleted the last copy two bases later.

**Cause.** `attachment_gap` needs cluster version 1, and only the base that repairs the archive recorded it.

**Fix.** The archive's `complete_after` is durable in both releases. If it is above `attachment_gap` once version 1 is active, a base is due, which records the gap.

**Left.** A device that gets two newer bases before the finalization, or that still has the SDK of 0.4.0, deletes its copy as in 0.4.0. An earlier copy of the store that raises no `complete_after` leaves no trace.

**Cost.** One more base after the finalization, if the archive has ever moved, had a gap, or begun after the cluster. It was not measured.

**Test.** `AttachmentGapScriptTest.recordsAGapFromBeforeTheFinalization`.
