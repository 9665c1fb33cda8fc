# An export was not durable

Found by a model's reading of the operator's tools.

**How it showed.** The command exited with 0 while the file could still be in the page cache.

**Cause.** It never called fsync.

**Fix.** It syncs the file and its directory.

**Cost.** Two syncs.

**Test.** `ExportTest.syncsTheExportAndItsDirectory`.
