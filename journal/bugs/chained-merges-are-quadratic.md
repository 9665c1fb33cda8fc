# A chain of merges in one transaction takes quadratic time

Script: `core/chained_merge_copies`. Found by a model's testing of the core server. Fixed by [assuming the missing facts](../lock-budget.md); the patch below is deleted.

**How it showed.** Each `mergeWithChildren` of one transaction merges the survivor of the one before. With two ensured children, 100 merges took 1.3 s, 500 took 11 s,
and 1,000 had no verdict after 30 s. With 5,000 children, 10 merges took 12 s, and 30 had none. No node stopped.

**Cause.** By reading and by stack dumps: the IDs of a merge's copies are known only after the previous merge, so each needs further rounds for their facts.
Each round evaluates the whole transaction again, and the attempt holds its locks throughout.

**Attempt.** A limit on rounds would refuse transactions that commit today. A patch instead predicts the copies of a merge
that lacks a fact, and requests the facts of the following merges in the same round, for up to 50,000 children in an evaluation.

With it, the test below and the other scripts on merges pass. In one run on a busy machine with 5,000 children, 10 merges committed in 10.8 s. 30 and 2,000 merges
were `LIMIT_EXCEEDED` by their effects after about 16 s, so the partitions still stay locked that long.

It is not in the product. It takes exclusive locks on a prediction, and there was no time to run the other scripts and the seeds against it.

**Test.** `ChainedMergeScriptTest`, which counts allocated bytes.
