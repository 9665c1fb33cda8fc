# Stalled readers kept other downloads of large values out

Found by a model's testing of [the fix for slow readers](slow-readers-exhaust-heap.md).

**How it showed.** Fewer than 100 stalled readers of 1 MB photos held all 192 MB for pages. Every other download of a large
value got `OVERLOADED`.

**Cause.** A reader kept its buffer until the stall timeout of 60 s.

**Fix.** A request that finds no room disconnects the readers that have stalled for longest, if those that have stalled for
a twelfth of the timeout hold enough. A device then resumes its download. Readers that make progress keep their share.
Beside 400 stalled readers, a download of 12 photos completed after 2.2 s. Before, it was still refused after 25 s.

**Cost.** While the memory is full, a reader below about 50 kbit/s can count as stalled.

**Test.** `SyncStreamTest.givesTheBufferOfOneStalledReaderToAnother` and `ReplyBuffersTest`. `StalledReaderTest` required that
a reader be refused, and now requires that one be refused or evicted.
