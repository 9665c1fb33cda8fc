# A max that was retried before the migration ignored the old value

- **Found by:** a model's testing of [the fix for removals](removal-retried-before-migration.md) (`max_retried_before_migration.py`).
- **Symptom:** a renamed field held 100, and a `max` of 120 was retried. The migration then added 100, which gave 220.
- **Cause:** only a `set` waited for the migration.
- **Fix:** a `max` or `min` waits too, in both SDKs and the inbox. The verdict's `has_value` covers them.
- **Cost:** such a retry fails until the field has been migrated.
- **Test:** the `max` and `min` cases of "is retried before its migration keeps waiting" in `rules.test.ts`.
