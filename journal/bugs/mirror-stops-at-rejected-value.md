# One value that PostgreSQL rejected stopped the mirror

- **Found by:** a model, testing the areas reports and assumptions, with the scripts `mirror_long_indexed_value`, `mirror_database_encoding` and `mirror_date_rejected`.
- **Symptom:** a long text in a column with a user's index, a character outside the database's encoding, or the date `+002027-01-07` ended every run, also with `--recopy`.
- **Cause:** the conversion assumed that it could predict each rejection, which depends on indexes that it does not know.
- **Fix:** each batch runs under a savepoint. After a data exception or an exceeded limit it is halved down to the row, whose cells are then added one at a time. A rejected cell is NULL, and its value stays in `source_values`. New tables need UTF8. In former tables with another encoding, a name that it lacks gets a `?` for each character outside ASCII. A path that the feed abbreviates now starts a new snapshot, where it had ended the mirror.
- **Cost:** two more round trips for each statement that writes rows, and a few dozen for each rejected row. Not measured.
- **Tests:** `MirrorTest.continuesPastValuesThatPostgresRejects`, and `MirrorWriterTest.continuesTablesInAnEncodingThatLacksACharacter`. The abbreviated path has none.
