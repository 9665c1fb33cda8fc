# An unreadable sector keeps a TypeScript store from opening

Found by a model's test of the store repairs, with the script `bad_sector_blocks_store`. It is **open**.

If one sector of a LevelDB table or log cannot be read, every open fails with that error, and no order is uploaded. Nothing is deleted.
The repairs and LevelDB both read whole files. Overwriting the sector with zeros would let them go on, but destroys orders if the
failure is temporary, so it was not done. A copy of the readable sectors, beside the untouched file, has not been tried.

The test is "opens with the writes of the log if a table cannot be read" in `log-recovery.test.ts`, which is expected to fail.
