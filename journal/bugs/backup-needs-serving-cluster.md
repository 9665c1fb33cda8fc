# `backup` failed on a stopped cluster, and while the archive was down

Found by models, testing the archive and a working week, with the scripts `archive/stopped_cluster_refuses_backup` and `workweek/backup_fails_while_archive_down`.

**How it showed.** In both cases, where a backup is the only way to save the latest commits, it failed after 2 minutes.

**Cause.** A stopped cluster refused the request for the secret, and the read that yields the timestamp. A failed listing of the attachments ended the command before its manifest.

**Fix.** A stopped shard answers for the secret, and the timestamp is the highest clock of the shards. Without the attachments, the command records the loss in the manifest, finishes the backup, and exits with 1.

**Cost.** It still waits 2 minutes for the archive.

**Test.** `ArchiveGateTest.servesNoAttachmentFromAStandbyButBacksUpAReplacedCluster`, `ArchiveFenceScriptTest.servesABackupAfterItHasStopped`, `AttachmentBackupTest`.
