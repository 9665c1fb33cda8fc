# Wide nodes exhausted the mirror's memory

- **Found by:** a model, testing the area reports, with the script `mirror_wide_rows_memory`.
- **Symptom:** with 1 GB, 15,000 nodes of 20 kB ended the first copy with `OutOfMemoryError`, although the mapping had one numeric column.
- **Cause:** a batch ended after 50,000 rows whatever their size, and kept all fields. The rows that a batch updates were loaded without a bound too.
- **Fix:** a batch keeps only mapped fields, and ends at 8 MB. The query for stored rows returns only the size of those above 256 bytes, which are then loaded 8 MB at a time. A transaction takes no further page of the feed past 32 MB.
- **Cost:** a second query for a batch that updates such rows. Not measured.
- **Test:** `MirrorWriterTest.writesWideRowsInBatchesOfBoundedSize`.
