# The guards of an update exhausted a node's heap

Found by a model's testing of [the guards of `--delete-missing`](import-deletes-merge-survivor.md), which caused it.

**How it showed.** An update deleted half of 220,000 spread nodes, and a node with a heap of 1 GB exited with `OutOfMemoryError`, in both runs.
The importer of 0.2.0 finished there. An idle node with the default heap survived 200,000 deletes.

**Cause.** Each of the five transactions had 100,000 guards, and all were in flight at once.

**Fix.** The importer has at most 100,000 guards in flight. The same update now finishes.

**What remains.** Admission counts a parsed request, but not the locks and facts of its evaluation. Several clients that send such
transactions at once could therefore still fill a small heap. That was [reproduced and fixed later](concurrent-evaluations-exhaust-heap.md).

**Since then.** [One flag on each delete](import-deletes-merge-survivor.md) has replaced the guards, and with them this limit and its test.
