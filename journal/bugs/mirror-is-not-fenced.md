# Two mirrors applied an event twice, and one accepted another cluster

- **Found by:** a model, testing the areas `reports` and `connectors` (`reports/mirror_transaction_pooler`, `connectors/mirror_accepts_wrong_cluster`).
- **How it showed:** behind a pooler in transaction mode, a balance of 500 became 900. A mirror that was pointed at a staging cluster with a short retention replaced all its rows.
- **Cause:** only a session's advisory lock excluded a second writer, and the cursor was overwritten unread. A sample of node IDs stood for the cluster, and a pruned or invalid cursor skipped that check.
- **Fix:** each SQL transaction takes a transaction's lock, and compares the whole state with the one that it continues. Each page of the feed has a `clusterId`, which the mirror stores and compares, also before a new copy.
  The session's lock only spares a standby the work, and no longer counts once the state is a minute old. A timeout of a lock is repeated.
- **The ID** is a MAC under the secret of the idempotency keys, which every restore already keeps. A new stored ID would have needed a key space, a log entry and a place in backups and archives.
  A restore to a cut before the first use of that secret gets another ID, so the mirror asks for `--recopy`.
- **Cost:** three more statements in each SQL transaction; not measured. The state table gets a column at the first run, which [checks the cluster by sampled rows](mirror-misjudges-cluster-of-former-tables.md).
- **Test:** `MirrorTest.appliesNothingTwiceAfterAnotherMirrorHasTakenOver`, `refusesAnotherCluster` and `continuesTheTablesOfTheFormerRelease`.
