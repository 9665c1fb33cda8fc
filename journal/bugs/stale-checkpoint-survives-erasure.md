# A follower's checkpoint of release 0.3.0 survived an erasure

- **Found by:** a model, testing the area upgrade, with `erased_value_in_stale_checkpoint`.
- **Symptom:** a node that had caught up after an upgrade kept an erased number for good.
- **Cause:** it applied an entry of 0.3.0 without deleting the checkpoint, and the conversion deletes only the keys that the leader has.
- **Fix:** each rewrite ends by deleting that key space on all replicas.
- **Cost:** one seek of each replica for each rewrite.
- **Test:** the script only. It needs release 0.3.0.
