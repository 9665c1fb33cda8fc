# A lost timestamp was read as the backup's (K45)

Found by a model's testing of the backup area, with the script `backup/lost_base_accepted_by_transact`.

**How it showed.** A delete with a `base` from the lost history ended three orders that its author had seen
elsewhere.

**Cause.** Nothing recorded where the new epoch began.

**Fix.** The end of a restore records the current time in the epoch's origin, and raises every shard's clock
to it. Each timestamp that a client supplies for a snapshot fails with `HISTORY_PRUNED` if it lies between the
backup and that time. If the lost cluster's timestamps had run ahead of the restore's date, those above it are
not recognized.

**Cost.** A new field of `EpochOrigin`. Speed was not measured.

**Test.** `RestoreTest.lostTimestampIsNoBaseAndFirstIdempotencyKeyKeepsItsId`.

**Failed attempt.** The restore began the new epoch 10 minutes ahead, and left the dates to a correction of the timeline. That test then passed.
But the gaps add up. A script restored backup A, took and restored backup B, and restored A again, all with correct clocks. The second epoch's
timestamps were now ahead of the third's, and a read at one succeeded 10 minutes later. Without the gap it is rejected. So the attempt moved
the bug from wrong clocks to right ones, and was dropped. A gap that does not add up would cover only a cluster's first restore.

**No fix is exact.** The restored cluster depends only on the backup and its own clocks. Take any timestamp T at which it serves a read. A lost cluster
whose clocks were far enough ahead has served a read at the same T, and a request holds nothing but T. Only an epoch in each timestamp would tell them apart.

**The epoch beside the timestamp.** `ReadRequest` and the JSON requests with a timestamp now take an `epoch`, as a device's transactions and cursors
always did. That check is exact (`IssuedTimestampScriptTest.rejectsALostTimestampAboveTheDateOfTheRestore`). These options for a request without one were not built:

| Option | Why not |
|---|---|
| Refuse it above the cut | It is the only sound rule, and never expires. Every program of 0.3.0 that sends back the timestamp of a read would fail for good after a restore, and so would every pinned reference, which stores 64 bits |
| Accept only timestamps that the new epoch has issued | Both epochs issue the same ones: each millisecond's first is the same number. `nextTo` and watermarks are no commit timestamps either |
| A random tag in each timestamp | The counter has 10 bits, and 10,000 commits a second need 4 of them. One lost timestamp in 64 would pass |
| A random start for each epoch | The new epoch then reaches a sibling's timestamps also with right clocks, as in the failed attempt |
| The backup reserves a range for its epoch | Two restores of one backup read the same bytes, and so begin at the same timestamp |
