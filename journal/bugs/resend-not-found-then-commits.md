# A resend gets 404, and a delayed earlier copy commits

Found by a model's testing of the JSON API.

**How it showed.** A copy of a `/v1/transact` request stalled. Its resend got 404, because a path did not exist. Somebody then
created that path, and the first copy arrived and committed. A client that took the 404 for final would place the order twice.

**Cause.** Without `base`, each copy resolves its paths at the latest timestamp, and a 404 stores nothing.

**Proof that no server can fix it.** Release 0.2.0 documents that a 404 stores nothing, and its requests need carry neither a time nor an attempt number.
The network can delay a request for any time. Let R be a request without `base`.

1. In run A, the client sends R, which is delayed before its first byte arrives. It sends R again and gets 404. The path is created, and the first copy arrives.
2. In run B, the client sends R and gets 404. The path is created, and the client sends R again, which arrives at the same instant as the delayed copy of A.
3. Every node gets the same bytes at the same times in both runs, so it gives the last request the same answer.
4. In B, that request must commit: nothing was stored, and it is the usual repair of an order whose account arrives later. So it commits in A.

Each partial measure gives up step 4, or leaves run A as it is:

- Storing the 404 under the key makes that repair fail for ever.
- Storing it for a time makes the repair fail for that time, and a copy in a paused node's socket can outlast any time.
- Resolving the paths as of the arrival of the request's headers would pass the test, whose copy stalls in its body. It does nothing for a copy that stalls
  earlier, nor for one that resolved a path before a rename, and commits after the resend's 404.

A request with `base` has no such race, since every copy resolves its paths in one snapshot.

**Tests.** `DelayedRequestTest` has the bug, marked as expected to fail, and the same case with `base`.

A second model's review found that the proof holds. A `sequence` would help only clients that change their requests, and those can send `base`.

**Fixed in 0.4.0,** by giving up step 4. The 404 uploads a placeholder under the key's ID, so the home shard orders it with any other copy. The repair needs a new key, which the
message says. Storing it as an ordinary invalid transaction would fill the inbox with entries that have no operations, and whose sender already knows.
