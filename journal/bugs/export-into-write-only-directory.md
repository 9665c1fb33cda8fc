# An export into a write-only directory was deleted

Found by a model's review of the operator's tools, and shown with the script `write_only_directory`.

**How it showed.** In a directory with mode 0300, `export` deleted its complete file and exited with 1. In 0.2.0 it succeeded.

**Cause.** A sync has to open the directory, which needs read permission.

**Fix.** `export` does not sync a directory that it may not read. Any other error of the sync still fails the command.

**Cost.** There, the new name is durable only once the system has written it. The content is synced as before.

**Left alone.** `backup` refuses such a parent before it copies anything, as in 0.2.0, and deletes nothing. Devices drop work
that backups hold, so its name has to be durable.

**Test.** `ExportTest.writesIntoADirectoryThatItMayNotRead`.
