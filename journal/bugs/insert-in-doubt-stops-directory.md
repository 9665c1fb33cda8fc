# An insert in doubt stopped the syncs of a whole directory

- **Found by:** a model, testing the area of stalls (`in_doubt_insert_stops_directory.py`; the mechanism of N44).
- **How it showed:** a shard lost its majority while it coordinated the insert of one account. A device that carried another account of that directory, on a healthy shard, completed no sync in 30 s.
- **Cause:** the read gate waited by partition, so the check of one name waited for the insert of another.
- **Fix:** a read of a header or of a name waits only for the locks that a write of it needs (`ReadKeys`). That covers the checks and the walks of a download's ancestors, reads by path, and the leases on positions.
  The leases had to follow: a device that now syncs past the attempt has a base above it, and its next upload asks for the directory's position there.
  A read behind a coordinator that has been down for 5 s now fails after 50 ms in place of 3 s, during which its sync held a work permit. The verdicts wait 100 ms for the download in place of up to 900 ms.
- **Cost:** an attempt has one more key for each name, block of IDs and exclusive partition that it locks, and a sync sets one more timer. Neither was measured. No message or format has changed.
- **Not covered:** a scope with fields still waits for its whole partition, because an unnamed insert locks nothing that names its parent.
- **Test:** `OutageScriptTest`, `OutageStormTest`, `KeepAliveSinkTest`.
