# An update waited for the resends of a restore by 0.2.0

Script: `old_restore_blocks_update`. Found by a model's testing of [the wait for resends](repeated-update-precedes-resends.md).

**How it showed.** Release 0.2.0 restored a cluster, and its only device resent. After the upgrade, `import --update` exited with 1 and asked for the resends.

**Cause.** That release does not record that a store has resent, so each store was awaited until its next sync, however old the restore was.

**Fix.** Only a restore within the resend period of 30 days has awaited stores. One by an earlier release has no recorded time, and counts as old.

**Cost.** If the upgrade directly follows such a restore, an update does not wait, as in 0.2.0.

**Test.** `ReleasedFormatsTest.updatesAClusterThatTheSecondReleaseHasRestored`, on a data directory that 0.2.0 wrote.

A second model's testing reran the script, whose 6 checks passed. They include the wait after a restore by this release.
