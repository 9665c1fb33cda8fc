# Edits that SDK 0.1.0 queued on a lost view need consent

Open. No fix was coded.

- **Found by:** a model's testing of the operator's tools (`released_outbox_after_restore`).
- **Symptom:** after a restore, 5 of 11 pending transactions stayed `BASE_LOST` in each of 4 stores of 0.1.0, although nobody else had written. Nothing was lost.
- **Cause:** that SDK records no observation, and the restore has lost the base at which the server could look it up. Treating the backup's value as seen
  would overwrite data that the author never saw. Only an edit of what the same outbox has written could be decided.
- **Test:** `ReleasedOutboxScriptTest.editOnALostViewCommits` is expected to fail.
