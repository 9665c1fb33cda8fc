# A JSON transaction that was repeated after a restore gave its nodes other IDs

- **Found by:** a model's testing of the operator's tools (`repeated_json_changes_ids.py`).
- **Symptom:** acknowledged orders under such an account stayed in the inbox with `BASE_LOST`.
- **Cause:** the placement key of a `near` or `spread` insert was random, and is part of the node's ID.
- **Fix:** it derives from the transaction's ID and the operation's index. The ID derives from the idempotency key and a secret that the backup holds.
- **Cost:** one hash for each such insert. Nodes that an earlier release inserted keep their random keys, so a repetition does not find them.
- **Test:** `RestoreTest.repeatedJsonTransactionGivesItsNodesTheSameIds`, which failed without the fix.
- **A second model's testing** ran the script again, and it passed.
