# Stalled downloads of small values exceed the request memory

Found by a model's reading of [the fix for slow readers](bug-slow-readers-exhaust-heap.md). **Open**.

2,100 stalled first syncs of 40,000 nodes of 200 bytes, each with another scope, raised one node's live heap from 62 MB
to 1,202 MB. Downloads should hold at most 256 MB. The node had the default heap, kept running, and committed in 27 ms.
It had no other load, and a saturated node already holds about 1.6 GiB.

One cause is that admission does not count buffers of up to 256 KiB, which is 512 MiB for 2,048 downloads.

A failed attempt: counting buffers from 64 KiB left 1,128 MB, so it was not kept. Most of the heap has another cause,
which is unknown. The test covers only the uncounted buffers, so measure the heap before closing this.

Test, expected to fail: `AdmissionTest.smallBuffersStayWithinTheMemoryOfDownloads`.
