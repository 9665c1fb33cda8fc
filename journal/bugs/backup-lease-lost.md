# A change of leader failed a running backup

Script: `known/backup_lease_lost`. Found by a model's testing of the known bugs and leads.

**How it showed.** A backup that was older than the retention period exited with 1 after its leader's SIGTERM.

**Cause, fix and cost.** It uses [the lease of paged reads](read-lease-lost-on-leader-change.md).

**Test.** `ReadLeaseScriptTest.keepsTheSnapshotOfABackup`.
