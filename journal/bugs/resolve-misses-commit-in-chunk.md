# A retry did not find the commit of its first attempt in the same upload

**Found by** a model's run of the `conflict` seed 81009706.

**How it showed.** A store retried work whose refusal only its copy had received. After a restore it uploaded both attempts together. The first committed, and the retry
was `invalid` with `NOT_FOUND`, where the contract has `ALREADY_RESOLVED`. Nothing was applied twice.

**Cause.** A `resolve` saw the failures of its own chunk, but not its commits.

**Fix.** In a restored cluster it sees both. No attempt failed.

**Cost.** One map entry for each commit of a chunk in such a cluster. Speed was not measured.

**Test.** `DismissalScriptTest.retryNamesTheCommitOfItsFirstAttemptInTheSameUpload`, which failed without the fix.

A second model's testing uploaded a first attempt, its retry and a dismissal in one JSON sync to a restored node. The first committed, and both others were `ALREADY_RESOLVED`, also in a resend. The bug itself was not shown on real processes.
