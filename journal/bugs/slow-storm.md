# A storm of slow first syncs hardly ended

Script: `slow_storm`. Found by a model's review of [the fix for slow readers](slow-readers-exhaust-heap.md). No release has the bug.

**How it showed.** One node served 700 first syncs of 4,000 spread accounts, whose readers were slow for 50 s. On 0.2.0 all had ended after 91 s. Now 513 were still running after 153 s, and another device's sync timed out at 30 s. The machine was busy in all runs.

**Cause.** A download that found no memory went to pages of 32 KiB. A round of small pages ended at the first task of another shard, so it made one call for each account. Each page also carried a resume token with the thousands of tasks that a full page had added.

**Fix.** A round of small pages skips the tasks of other shards. With that alone all syncs ended after 133 s, but the reduced ones sent 13.5 MB in place of 6 MB. So a download now halves its pages only until they fit.

**Cost.** A download of large values drops up to four rounds before it gets `OVERLOADED`, where it dropped two.

**Test.** `ScanRoundTest`. Only the script covers the halving.
