# Each download read all changes once their summary was too large

- **Found by:** the model that wrote the summary (N59), and a model, testing the limits.
- **How it showed:** with 2,500 reps on one account and heaps of 1 GiB, the rate fell from about 50 to 2 syncs a second. The reps did not carry the account's orders.
- **Cause:** above a tenth of the tree cache the summary was dropped, and nothing remembered that. Each download read records until its own summary was too large, and then read all of them again, to discard nearly all.
- **Fix:**
  - A summary that is too large leaves an empty one, which refuses each range that starts before the median of its records. So few attempts read each record.
  - Without a summary, a download counts its scope up to a budget that follows the size of the changes. If the scope is within it, the download compares the subtree at both watermarks, as after a change of scope.
    So its cost is bounded by the scope, however much has changed.
- **Result:** `busy-key-account.json` with `overrides/2500-reps-on-small-heaps.json`, one run each on a busy machine. The old code did about 37 syncs a second until device 1,130, and then 3, until the run was stopped.
  The new code did 27 to 62 in each interval of 5 s after the start, with 195,228 commits and no violation. In the simulation, a download after 400 excluded orders went from 864 cursor steps to under 100.
- **Rejected, without a build:**
  - A larger share of the cache. That only moves the limit.
  - A summary for each scope. Each still reads the whole range once, and reps with a subtree each share none.
  - Always comparing. A repriced price list would lose its shared pages.
- **Cost:** such a download can visit the scope twice, and devices with different watermarks share no page of a comparison. A node that moved within the scope is sent again with its descendants.
  A refused range can be as small as half of the limit. A device that carries the whole of a large partition then gets pages that few others share.
- **Tests:** `BusyPartitionScriptTest.readsNoChangesOutsideTheScopeIfTheirSummaryIsTooLarge`, and `TreeStoreTest`, whose test was marked as expected to fail. Most seeds of the simulation have caches that are too small for a summary.
