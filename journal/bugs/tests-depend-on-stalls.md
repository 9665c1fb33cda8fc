# Tests that a stall can fail

**Found by** a model that read the new process tests for a machine on which any process can stall for 5 s. None of these failures was seen or reproduced.

| Test | Cause | Fix |
|---|---|---|
| The console's bulk dry run of 102 entries, and the tests that expect one page of a bulk action, a revert or the feed | Such a page ends after 10 s, or 5 s in the feed. A later page of a bulk dry run does not see the earlier ones, so its result differs | The tests' nodes get 20 s from `nomadtree.pageTimeoutMillis`. No assertion changes, and the simulation keeps the defaults |
| `RequestDeadlineTest` | Its idle timeout of 3 s could end the connection before the request reached its handler | 15 s, which costs the class 24 s |
| `MirrorTest.appliesNothingTwiceAfterAnotherMirrorHasTakenOver` | `kill` returns before the process has stopped, so the mirror could still begin a transaction and keep its lock | The test waits for the stopped state |
| `MissingShardTest` | Its first commit, before the fault, did not resend a 503 | It resends |

The same review found that no pattern of `run-tests` matched the package `io.nomadtree.mirror`, so CI ran neither `MirrorWriterTest` nor `FeedPagesTest`. Both now run.

**Left as they are.** `MissingShardTest` still fails if a healthy node stalls for 2.5 s after the fault, because that shard then counts as missing too. So can the few requests that bypass `ApiCaller`'s resends to check a status.

**Not at risk, by reading.** Leases on partitions need six nodes, and we found no process test with that many.
An upload of an attachment is `UNAVAILABLE` until its home shard has read the archive's header, but the SDKs and the commands resend it, and the shared cluster's first commit has waited for the archive.

## A click on a link that changes

A test of the rep app once waited in vain for the outbox after a click on the top bar's link, directly after a save. The link's badges are replaced when the verdict arrives,
and a click whose target is removed while the button is down is lost. That cause is inferred: the failure was not reproduced. The tests now follow the link with the Enter key.

## Virtual threads beside parallel seeds

Seed 8 of the erasure scenario once timed out in virtual time, and passed when it was replayed. The simulated office runs virtual threads. One that waits for a JVM-wide lock,
which a parallel seed holds, returns to its simulation, and time runs on without it. That cause is inferred: the failure was not reproduced.
The two tests with such threads now run the same seeds one after the other. `run-seeds` still runs them in parallel, so replay a timeout there before you trust it.
