# An index on `source_values` stopped the mirror

- **Found by:** a model's reading of [the fix for rejected values](mirror-stops-at-rejected-value.md).
- **Symptom:** with a user's index on `source_values ->> 'note'`, one long text ended every run.
- **Cause:** that column was the last resort for a value that PostgreSQL rejects.
- **Fix:** such a document goes to the mirror's own table `nomadtree_source_values`, which no user indexes. Loads read it, and updates, deletes and a recopy remove it.
- **Rejected by reasoning:** dropping the value. The feed has only the operand of a later `max` or `add`, so the cell would become wrong.
- **Cost:** one more statement for each batch of updates and each level of a delete, and a lookup for each loaded row. Not measured.
- **Test:** `MirrorWriterTest.keepsAValueThatAnIndexOnTheSourceValuesRejects`.
