# After the archive was off, a backup and a restore succeeded without the attachments

Found by a model, testing the area archive, with the script `move_through_none_hides_attachments`.

**How it showed.** After `set-archive none` and a later move to a new location, `backup` and `restore` exited with 0, and each earlier attachment was missing.

**Cause.** A node without an archive had nowhere to copy the former location's receipts to, and still deleted its record of that location.

**Fix.** It keeps the record of a location that has receipts, until it has copied them to the next one.

**Left.** A backup while the archive is off has no attachments, and does not say so. Uploads from before the finalization have no receipts.

**Cost.** While the archive is off, each node writes its marker to that location and lists one directory once a minute, and keeps its credentials.

**Test.** `ArchiveLocationsTest.copiesTheReceiptsAfterTheArchiveWasTurnedOff`.
