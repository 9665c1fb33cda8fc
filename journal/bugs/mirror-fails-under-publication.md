# The mirror failed in a database that publishes all tables

- **Found by:** a model, testing the area reports, with the script `mirror_publication`.
- **Symptom:** every run ended with "cannot update table nomadtree_mirror because it does not have a replica identity".
- **Cause:** the table of the state has no primary key.
- **Fix:** it has `REPLICA IDENTITY FULL`. A table of 0.4.0 gets that in a transaction of its own.
- **Cost:** the log holds its one former row with each update.
- **Test:** `MirrorTest.upgradesTablesForAPublicationAndForQueriesOfTheirSourceValues`.
