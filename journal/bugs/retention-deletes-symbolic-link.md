# The retention deleted a symbolic link

Found by a model, reading bug reports of similar systems, with the script `reports/retention_deletes_symlink`.

**How it showed.** `bases` was a link to another directory. After the first expired base, the archive had no base at all.

**Cause.** A delete removed each parent until one was "not empty", and removing a link never fails that way.

**Fix.** It stops at a link or a mount point. A link without a target makes requests below it fail, so that it does not look like an empty directory.

**Cost.** A read of a missing object checks its parents.

**Tests.** `DirectoryObjectStoreTest.keepsSymbolicLinkWhenItDeletesBelowIt` and `isUnavailableBelowSymbolicLinkWithoutTarget`.
