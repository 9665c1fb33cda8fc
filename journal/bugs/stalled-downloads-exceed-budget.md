# Stalled downloads of small values exceeded the request memory

Found by a model's reading of [the fix for slow readers](slow-readers-exhaust-heap.md).

**How it showed.** 2,100 stalled first syncs of 40,000 nodes of 200 bytes, each with another scope, raised one node's live heap
from 71 MB to 1,203 MB. Downloads should hold about 256 MB.

**Cause.** A heap dump showed three chunks of 136 kB for each reader, held by slices in the outbound queue of Vert.x. That queue
counts messages, and reports that it is full only after 16 slices, or 512 KiB. A download therefore released the memory of pages that
were still on the heap, and computed more. Besides, admission did not count buffers of up to 256 KiB.

**Fix.** `ReplyWriter` has at most two unfinished writes, and copies the remainder of a part when it releases its writer.
Buffers count from 64 KiB. The same readers now raise the heap of a restarted node from 28 MB to 321 MB, caches included. About 360 of them
were [evicted](stalled-readers-block-large-values.md).

**Failed attempt.** Counting from 64 KiB alone left 1,128 MB.

**Cost.** With many slow readers, pages shrink earlier, and a value above 64 KiB can get `OVERLOADED`. The median download of 6.4 MB over
loopback took 27, 27 and 25 ms, against 24, 32 and 23 ms before, in alternating runs on a busy machine.

**Test.** `SyncStreamTest.queuesNoFurtherPageForStalledReader` and `AdmissionTest.smallBuffersStayWithinTheMemoryOfDownloads`.

## Whole regions

With the archive running, `StalledReaderTest` and one test of `ConcurrentEvaluationTest` ended their node in each of three runs. We first suspected the archive's
uploads. The heap dump of the first had 25 pending replies of 8.6 MB: 214 MB by the budget, and 400 MB in regions, because G1 gives each such array two regions of 8 MiB.
The second had the same waste in the write buffers, which now hold each large decision twice. Both budgets now count whole regions, and both tests passed in two runs.
The second still has up to 199 of its 256 MB live.
