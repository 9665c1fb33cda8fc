# Slow readers evicted each other

Found by a model's testing of [the eviction of stalled readers](stalled-readers-block-large-values.md), which caused it.

**How it showed.** Ten devices on steady links of 32 kbit/s downloaded one photo of 200 kB from a node with page memory for about five.
Six finished within 200 s, the first after 159 s, over 77 connections. Without eviction, all finished in 54 to 101 s.

**Cause.** A node sees progress in steps of 32 KiB, so such a reader looks stalled for 5 s. Each evicted device returned and evicted
another, and a value cannot be resumed halfway.

**Fix.** A stalled reader does not return, and a slow one does. A node remembers an evicted store, or the body of an evicted read,
for 10 minutes, and does not evict its next requests. All ten now finish in 65 to 113 s, over 20 connections.

**Rejected on paper.** `TCP_INFO` shows finer progress, but only on Linux, and not behind a proxy.

**Cost.** A client that returns and stalls again keeps its buffer until the stall timeout, as it did before eviction existed.

**Test.** `SyncStreamTest.keepsTheBufferOfADeviceThatReturnsAfterItsEviction`.
