# A chain of merges in one transaction takes quadratic time

Script: `core/chained_merge_copies`. Found by a model's testing of the core server. **Open.**

**How it showed.** Each `mergeWithChildren` of one transaction merges the survivor of the one before. With two ensured children, 100 merges took 1.3 s, 500 took 11 s,
and 1,000 had no verdict after 30 s. With 5,000 children, 10 merges took 12 s, and 30 had none. No node stopped.

**Cause.** By reading and by stack dumps: the IDs of a merge's copies are known only after the previous merge, so each needs further rounds for their facts.
Each round evaluates the whole transaction again, and the attempt holds its locks throughout.

**Fix.** None was tried. A limit on rounds would refuse transactions that commit today. An evaluation would have to resume at its first missing fact.

**Test.** `ChainedMergeScriptTest`, which counts allocated bytes, and is expected to fail.
