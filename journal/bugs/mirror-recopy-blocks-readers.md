# A recopy with a new mapping blocked readers, and failed on a view

- **Found by:** a model, testing the area connectors, with the script `mirror_recopy_blocks_readers`.
- **Symptom:** queries waited until the copy committed. With a view on a table, the copy failed.
- **Cause:** the copy's transaction began by dropping the tables.
- **Fix:** `TableReplacement` alters them in place. It adds columns in a transaction before the copy, and drops columns at its end. Each alteration has a lock timeout of 0.2 s and is repeated, since new readers queue behind a waiting one.
- **Rejected by reasoning:** filling new tables and renaming them. A view follows the table's identity, so it would keep the former rows.
- **Cost:** the former rows stay as dead versions until a vacuum. A new column is NULL until the commit, and stays if the copy is abandoned.
- **Test:** `MirrorTest.recopyWithAnotherMappingAdmitsReadersAndKeepsViews`.
