# Slow clients kept the feed and all attachment uploads out

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built (`slow_json_readers_block_office`, `slow_attachment_uploads_block_all`).

**How it showed.** Four readers of `/v1/nodes` at 100 kbit/s held 195 MB, and the feed got `OVERLOADED` in 52 of 52 tries. Nine photos at that speed refused 75 of 75 small uploads.

**Cause.** Both kinds of request kept the estimate of their peak for as long as their client took, and nothing could evict them.

**Fix.** One rule, in `TransferBudget`: a request that waits for its client counts what it holds meanwhile, and after 5 s others can disconnect it while such requests hold over a third of their budget.
A JSON reply is serialized ahead of its reader, up to half of its reservation, and then holds only its text. A slow body counts half, because its copies do not exist yet.
Eight slow readers then held 29 MB, and no request was refused. 71 of the 75 small uploads passed: all but those of the first 5 s.

**Rejected.** Counting a body as it arrives. Many large uploads would then all start, and be refused halfway.

**Cost.** The text that is serialized ahead takes up to half as much heap again as the reply's reservation. A slow client can lose its connection to a newer request. Throughput was not measured.

**What remains.** A reply whose text exceeds half of its reservation keeps all of that, and if it is the only slow one, no second reply of the largest size is admitted.

**Test.** `AdmissionTest`.
