# A deposed leader reported an intact commit as lost

Found by a model's reading of the [recovery](force-rejoin-hides-lost-part.md), and reproduced in the simulation.

**How it showed.** An addition that committed after the recovery had ended went to the inbox as `BASE_LOST`, which its device retries.

**Cause.** The first leader after the override had asked another shard for its commits, and was deposed. Its call was answered after
its successor had served. The continuation ran on the bulk pool, where the end of a term stops nothing, and compared the new commit with an old store.

**Fix.** The leader confirms its term after each page arrives. No other leader can then have committed anything that the page lists.

**Cost.** One confirmation for each page of 256 commits.

**Test.** `ForcedRejoinScriptTest.keepsTheCommitsThatADeposedLeaderOfTheRecoveryLacks` failed before the fix. Two earlier
versions of it passed, because all leaders were on the surviving node, and the call never used the network.
