# An unreadable first page blocked a Java store

- **Found by:** a model's test of [the recovery of pages](unreadable-page-loses-orders.md), which failed each page in turn.
- **Symptom:** the store did not open while the first page of the replica's file, or of `device.sqlite`, failed each read.
- **Cause:** SQLite reports that failure as `SQLITE_IOERR_CORRUPTFS`, which the store took for a full disk.
- **Fix:** it counts as damage. The store opens without that replica. It rewrites the first page of `device.sqlite` after ten minutes.
- **Limit:** the disk must be able to read the page that it has just written and synced. `opensIfTheFirstPageStillFailsAfterItsRewrite` is expected to fail; copying the file was not tried. No cost is known.
- **Test:** `opensBesideAReplicaWhoseFirstPageFails` and `opensOnceTheFirstPageHasFailedForOverTenMinutes` of `FailingDiskTest`. Both failed before the fix.
- **A second model's testing** failed all pages for over ten minutes, so that the first was rewritten. In 4 runs, each order committed once after the pages had recovered.
