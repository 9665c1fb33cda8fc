# Small uploads whose guards read long texts ended all nodes

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built (`concurrent_facts_exhaust_heap`).

**How it showed.** 200 devices each uploaded a transaction of 1.5 kB with a `max` on 40 texts of 1 MB. All three nodes exited, with the default heap.

**Cause.** A coordinator reserved heap for facts only after all answers of a round had arrived. Until then, only the number of syncs bounded them.

**Fix.** Every prepare has a limit for its answer, in the query item that release 0.4.0 already knows. The first limit needs no reservation. When a shard exceeds it, the coordinator reserves for eight times that size and repeats the prepare,
which keeps its locks. If that memory is not free, the attempt aborts and waits, as for any other reservation. With 100 devices on 1 GiB, where two nodes had exited, 90 got their verdict and 10 got `OVERLOADED`.

**Cost.** A few bytes in each prepare, and one more copy of its query. An answer above the first limit, which is 16 to 512 KiB plus eight times the query, takes one more call and log round for each factor of eight. Not measured.

**What remains.** The reservation is on the coordinator's node, so many coordinators can still ask one participant at once. One transaction can ask each of many shards for 48 MiB of texts before their sum is checked.

**Test.** `UploadMemoryScriptTest`.
