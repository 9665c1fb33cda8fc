# An erasure's rewrite ended or deposed the nodes

- **Found by:** a model, testing the area limits, with `erasure_rewrite_exhausts_heap`, `erasure_rewrite_deposes_leader` and `erasure_log_is_quadratic`.
- **Symptom:** the erasure of one field of an account with 300,000 orders ended the node with `OutOfMemoryError`, and so did every restart. With 500,000 orders, the shard elected a leader every 4 to 8 s. Erasing 40,000 partitions wrote 1.6 GB.
- **Cause:** each replica rewrote whole partitions on its scheduler, in one write batch, while it applied a small entry. Each entry for 32 partitions carried all node IDs, and a new leader started again.
- **Fix:** the leader computes [bounded steps](../erasure.md#a-rewrite-in-steps) on a bulk thread, within the budget of compactions. The root stores the job, and each shard its progress. An entry of 0.4.0 now writes its records in steps, and a replay completes them.
- **Result:** one run each, at a load of about 40 on 32 cores. Erasing the `revenue` of an account with 750,000 orders on three default nodes took 57 s, with no election, and another rep's slowest sync took 0.1 s.
  The 40,000 partitions wrote 157 MB. A node with 1 GiB that 0.4.0 had ended with such an entry started in 21 s, and finished the rewrite.
- **Cost:** the log carries the changed records and segments, where it had only the erasure. Each affected partition gets a segment. The rewrite waits until an upgrade from 0.4.0 is finalized.
- **Test:** `PartitionRewriterTest`.
