# A file of another program stopped the archive and its restore

Found by a model, reading bug reports of similar systems, with the script `reports/archive_stray_file`.

**How it showed.** With a copy program's temporary file beside the manifests, no commit was archived, and `restore` failed.

**Cause.** Each name in a listing was parsed as a number.

**Fix.** Listings of manifests, segments, erasures and parts keep only the names that the product writes.

**Cost.** None.

**Test.** `ArchiveRestoreScriptTest.ignoresTheFilesOfOtherPrograms`.
