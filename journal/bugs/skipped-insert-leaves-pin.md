# A retry pinned a node whose insert it skipped

- **Found by:** a model's testing of the clients (`skipped_insert_leaves_dangling_pin.py`).
- **Symptom:** an order committed with a pinned reference to a node that never existed.
- **Cause:** `Replayer` looked for uses of omitted nodes only in dependents.
- **Fix:** it checks every replay, and lists a `NODE_MISSING` conflict.
- **Cost:** one more pass over a retry that omits a node.
- **Tests:** `RetryRedirectTest.listsPinnedReferenceToASkippedInsert` and `retry-redirects.test.ts`.
