# A shared summary skipped a commit

Script: `download/summary_skips_commit`. Found by a model's reading and testing of downloads.

**How it showed.** After complete syncs, devices kept an old price and a deleted node for good, and `/v1/diff` omitted both.
It needed no fault, only a slow download beside a commit and a second download.

**Cause.** `NetChanges` covers one range of a partition for all downloads. A download whose range lay below that one
extended it with its own reader. That reader's store cursor was older than the commits between the two ranges, which were
then recorded as covered.

**Fix.** An extension downward opens a new reader under the summary's lock. The download that began the range had been
admitted before, so all below it is final for that reader. An extension upward ends at the caller's own watermark.

Refusing the summary to the older download was rejected: it would read the whole range of a busy partition, which is the cost that
[the summary removes](../busy-partitions.md).

**The other shared caches of downloads,** by reading:

| Cache | Result |
|---|---|
| `StepCache` entries, plans and field pages | Their keys and ranges end at or below the caller's watermark |
| Rows, logs and derived indexes | They compare batch numbers before they keep what was read |
| Walk pages, `EquivalentWatermarks` | They compared with the horizon before reading the change log, so pruning in between could hide a change. They now compare afterwards. This was not reproduced on a cluster |

**Cost.** One more reader for each extension downward.

**Tests.** `ConcurrentSummaryTest`, with two threads on RocksDB,
`EquivalentWatermarksTest.keepsWatermarkIfChangeInBetweenIsPrunedDuringTheRead`, and
`ScanTest.revalidatesNoPageWhoseChangeIsPrunedDuringTheScan`, which returns the old price without the fix.
