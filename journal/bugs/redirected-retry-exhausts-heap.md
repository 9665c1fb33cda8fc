# A redirected retry exhausted the heap

Script: `redirected_retry_exhausts_heap`. Found by a model's testing of the core. No release had it.

**How it showed.** The office retried 8,000 `ensure`s and 8,000 inserts with one redirect, and two of three nodes exited with a full heap.
With 1,100 of each, the retry was `LIMIT_EXCEEDED`.

**Cause.** [Each record of a commit](force-rejoin-reopens-retried-work.md) carried its resolution with all redirects, and each ensured node adds a redirect.

**Fix.** `ResolutionCopies` gives the redirects to one copy on each shard, up to 4 MiB in all, but to at least one. The recovery prefers a copy that has them.

**Cost.** Above that size, a `force-rejoin` of the home and of all shards with a complete copy recovers the resolution without its redirects.

**Test.** `ForcedRejoinScriptTest.commitsARetryWithManyRedirectsAndPartitionsAndKeepsItsRedirects`, which failed without the fix.

A second model's testing reran the script on real processes. The retry committed, and no node exited.
