# Slow readers of attachments ended a node, or stopped the back office

- **Found by:** a model, testing limits. Scripts `limits/slow_attachment_readers_exhaust_heap` and `limits/slow_attachment_readers_block_office`.
- **How it showed:** 631 slow readers of a 4 MB photo ended a default node with `OutOfMemoryError`. With 24 slow readers of a 10 MB file, one rep made the feed, reads and JSON transactions answer 429.
- **Cause:** `GET /v1/attachments/content` reserved every part but the last, and did so in the memory of back-office replies, with no share for a subject and no eviction.
- **Fix:** the route reserves one part before it reads anything, as a download's buffer. Both download routes also count toward a quarter of the request memory (`AttachmentBuffers`), in which stalled readers are evicted.
  Any subject can fill half of that, so fast parallel downloads pass on a quiet node. The rest is for subjects that hold at most an eighth. A part now ends with a stored part, so it keeps no further bytes alive.
- **Rejected:** smaller parts, because each read fetches and decrypts a whole stored part. Waiting for a share, because a slow reader holds it for minutes.
- **Cost:** a default node serves 16 slow readers of files above 4 MiB at a time, because such a part takes a heap region of 8 MB, or 33 of a 4 MB photo. Further ones get `OVERLOADED`. Five subjects together can fill that.
- **Test:** `AttachmentTest.slowReadersOfOneSubjectStopNoOtherRequest`, and two tests of `AdmissionTest`.
