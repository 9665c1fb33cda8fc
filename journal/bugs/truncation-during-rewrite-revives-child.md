# A commit in doubt brought back a child during an erasure

- **Found by:** a model's reading of the folds that pass an attempt. The test below reproduced it in 20 of 60 seeds.
- **Symptom:** an erased child was listed again, until the rewrite of its parent's partition ended.
- **Cause:** such a fold merged its records with earlier segments, and the commit then dropped the merged segment. Its part of the index was derived again from the rewritten records. So an edge was added under one name and removed under the other.
- **Fix:** a segment that reaches beyond the final timestamp is neither merged with a final one nor pruned, and a rewrite begins once its records are in final segments. A truncation thus drops only later records, and no longer has to clear the index of a pruned partition.
- **Rejected by reasoning:** delaying the commit until the rewrite ends would hold a rep's order for minutes.
- **Cost:** the rewrite of a partition, and the pruning of its newest segments, can wait for a commit in doubt. Not measured.
- **Test:** `PartitionRewriterTest.keepsTheTreeRightIfACommitInDoubtTruncatesTheIndex`, which interleaves the leader's steps on one tree. No script does it on a simulated cluster.
