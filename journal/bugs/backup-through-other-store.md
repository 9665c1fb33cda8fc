# A backup through a node with another store lacked the attachments

Found by a model, testing the area archive, with the script `backup_through_other_store`.

**How it showed.** One node lacked the archive's mount. `backup` through it exited with 0 and had no attachment. `attachments copy` wrote below the empty mount point, and a download answered `NOT_FOUND`.

**Cause.** Only uploads compared the node's store with the cluster's archive.

**Fix.** `StoreCheck` runs for each request of a backup or a copy, also on a node without an archive, and before a download answers that the content does not exist. The request fails with `UNAVAILABLE`, so the client takes another node.

**Cost.** One shard call and one read of the header for each such request. It was not measured.

**Test.** `ArchiveGateTest.listsNoAttachmentsForABackupFromAnotherStore`.
