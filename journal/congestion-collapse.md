# Congestion collapse, and slow readers

## Problem

After an outage, or in a burst, all devices arrive at once. A node started every sync at once, each became
slower than its device's timeout of 3 s, and the retries added to the load. The goal for a backlog of up to
30,000 devices was 90% of the saturated rate, at most 2 requests for each sync, and the full rate within 5 s
of the end of an outage.

| Cause | Change |
|---|---|
| One event loop ran the JDK's TLS handshake for every connection, oldest first, also after the client had left | BoringSSL. `AcceptQueue` passes connections on at the loop's pace, newest first, and skips closed ones |
| Connections in their handshake were not counted, which ended in "Too many open files" | They count from the accept |
| 2,048 syncs ran at once, and uploads have priority, so none reached the end of its download | 64 work permits, which cover a sync up to its first page |
| A waiting sync got no frame | `QueueStatus` frames |
| A sync whose client had gone still ran | It leaves the queue, also just before the timeout that the request states |
| `Retry-After` was always 1 s | `RetrySchedule` spaces the returns |
| The SDKs counted each timeout as a weak link, and shrank their batches toward 1 KiB | See [weak links](weak-links.md) |

## Options

Only the chosen ones were built. The others were judged by reasoning.

| Option | Judgment |
|---|---|
| Reject all but a few seconds of work, with a reserved time to return | Needs the rate to within 5% over a minute. An estimate that is too low idles the cluster, and one that is too high costs a third request. Kept for a full queue only |
| Hold every sync on its connection (chosen) | Needs no estimate, and takes one request. A waiting sync holds only its undecoded body |
| A frame each second for every waiting sync | 10,000 packets a second on each node, more than its syncs send. The interval is 10 ms for each position instead |
| One FIFO queue | The devices of a shard without a leader take all permits, because each node passes only 8 uploads at a time to a shard. Each home shard has its own queue and at most 16 permits, at the cost of decoding a queued request twice |
| Serve the queue newest first | Avoids starting a sync just before its client gives up, but starves the oldest. The request states its timeout instead |
| Raise the limit while the cores are idle | Says nothing about the other nodes or the disks. A permit stops counting after 2 s instead |

## Measurements

Three servers of 4 cores with six shards and TLS, and 16 to 56 cores for the devices, on virtual machines whose
network is a user-space tunnel. Their speeds differ between clusters, so compare only within a row, or where a row names the cluster. The
closed loop has 192 syncs in progress. Every run is listed here or under the failures.

| Backlog | Syncs/s | Closed loop | Requests for each sync | 90% goal |
|---|---|---|---|---|
| Java, 12,000 in 5 s (`backlog.json`) | 504 | 416, as the cluster's first run | 1.00, and 0.05 failed connects | Met |
| Java, 30,000 in 5 s, on that cluster | 402 | Not run at this size | 1.02, and 0.58 failed connects | |
| Java, 30,000 in 5 s, alternating on a second cluster | 443, 407 | 421, about 385 | 1.00, 1.02 | Met |
| Java, 12,000 in 5 s, at `f144a83` | 374 | Not run | 1.74, with failed connects | |
| TypeScript, 30,037 in 10 s (`backlog.ts`, 49 processes) | 1,126 | 1,370, with 14,994 devices | 1.16, and 0.30 without a reply | **Missed**: 82% |

| Outage (`outage.json`, 3 minutes) | Syncs in each second after its end | Drained in | Requests for each sync | 5 s goal |
|---|---|---|---|---|
| Paused, at `f144a83` | None for about 10 s, then mostly under 100 for a minute | 107 s | 36, with failed connects | |
| Paused, cold nodes | 150, 219, 260, 212, 255, 341, 362, 456 | 26 s | 1.00 | **Missed**: 8 s |
| Paused, warm nodes (closed loop: 291), which also skip closed connections | 6, 232, 333, 290, 412, 347 | 22 s | 1.02, and 6.2 failed connects | Met |
| Killed and restarted | None for 9 s, 200 after 25 s, 400 after 50 s | 59 s | 1.16 | **Missed** |
| TypeScript, 30,037 devices, paused for 45 s | 205, 646, 458, 617, 699, 740, 979, and 1,239 after 12 s | 27 s | 1.08, and 4.0 without a reply and 3.0 probes | **Missed**: 12 s |

The checker found no violation in the first two backlogs, the one at `f144a83` and the warm outage. The other Java runs
were stopped before it ended. `backlog.ts` checks that every order commits.

Probable causes of the misses, none of them profiled: a restarted node runs uncompiled code, and the TypeScript processes
share their cores among 613 devices each. The warm closed loop fell from 450 to 150 syncs/s within its run, for an unknown reason.

By itself, BoringSSL cut the event loop's CPU for a handshake and one small request from 5.4 to 6.2 ms to 1.4 to 1.7 ms
(four alternating rounds of 2,000 after one of 7.9 and 2.5 ms, at a load average of 90 on 32 cores, with epoll as well).
The other changes were measured only together.

## The TypeScript SDK

It missed both goals that the Java SDK met. `backlog.ts` shared one connection pool among a process's devices, so its
closed loop ran almost no handshakes, and its counts did not say why a request failed. With a pool for each device, the
backlog reached only 73%, and each sync had 1.5 connection resets and 1.2 probes.

The resets come from `AcceptQueue`, which closes the oldest waiting connection when it is full. The SDK retried after 40 ms
on the next node, where it displaced another device, and it sent a probe after each repeated failure. A probe that succeeded was
followed by a backoff and a handshake with another node. Java sees the stages of a connection, needs no probe, and
abandons a late one. Also, this benchmark's syncs cost a third of the simulator's, so handshakes weigh three times as much.

Three 4-core servers with TLS and six shards; 30,000 devices in 40 processes on 40 cores, arriving within 10 s. The closed loop
gave 1,090 syncs/s cold and 1,177 warm. One run each, in this order:

| SDK | Syncs/s | Of 1,177 | Uploads for each sync: answered, failed | Probes |
|---|---|---|---|---|
| Before | 864 | 73% | 1.13, 1.87 | 1.23 |
| One probe for each round of URLs, its connection reused, and a backoff of 3 times the failed wait, up to 5 s | 904 | 77% | 1.05, 1.02 | 0.15 |
| The same with 5 times, up to 10 s (chosen) | 1,072 | 91% | 1.00, 0.71 | 0.01 |

The released rule differs from that run. It probes at the second failure and then at every third, and a device whose probe
succeeded gets no long backoff: otherwise a weak link would need over 30 s to shrink its batches. Five further runs of that rule are
not comparable, because slow client machines started 21 to 78 s late. In the best backlog, 24,000 devices started on time, and the
first 21 s had 1,136 syncs/s. The request counts of these runs include the late devices: 1.6 for each sync in that one.

| After a pause of 45 s | Syncs in each second | Uploads for each sync: answered, failed | Probes |
|---|---|---|---|
| Before, 30,000 devices | 0, 168, 484, 523, 492, 344, 422, 650, 666, 779, 825, 868, 1,003, 1,086 | 1.25, 6.45 | 5.4 |
| Released rule, the 24,000 devices that started on time | 43, 357, 349, 831, 1,128, 774, 695, 982, 1,065, 1,129, 897, 1,186, 1,301 | 1.20, 3.74 | 1.3 |

So the rate first reaches 90% in the fifth second instead of the fourteenth, and stays near it only from the ninth: the goal of 5 s
is still **missed**. A probable cause, not profiled: `fetch` cannot cancel a connect, so the nodes first run the handshakes of
requests that have already timed out. The cost of the change is that a device can return 10 s after an outage instead of 5 s.

## Slow readers

Linux grows a socket's send buffer to 4 MB, and wakes the writer only when a third of it is free. So a node
computed megabytes for each stalled reader at once, and saw no progress of a reader at 250 kbit/s for
most of the stall timeout of 60 s.

| Option | Judgment |
|---|---|
| A fixed send buffer of 256 KiB | Also limits a fast link to that much for each round trip. Kept where epoll is missing |
| `TCP_NOTSENT_LOWAT` of 32 KiB (chosen) | Bounds only the unsent bytes |
| A small limit for all pages after the first | A full repricing has several pages for every device, so it would cap the storm's rate on a slow network between nodes. Only first syncs have one |

| `slow-readers.json`, one run each | p99 ms at `f144a83` | p99 ms | Readers cut off |
|---|---|---|---|
| No readers | Not run | 120 | |
| 1,500 stalled | 3,162 | 133 | |
| 1,500 at 250 kbit/s | 1,465 | 97 | 0, also at `f144a83` |

The 90 s of this workload cut no reader at `f144a83`. `LinkFaultTest` shows that fault with a stall timeout of 15 s.

## Wrong guesses and failures

- `backlog.json` was expected to collapse at `f144a83`, as it had on slower machines (124 to 154 s). On these it
  took 32 s. The outage did collapse.
- The first TypeScript run had 1,250 devices in each Node.js process, arriving within 5 s. A request with its
  handshake costs that process about 8 ms, so its timers fired before it had read the replies. It had not finished after 100 s,
  with the servers' queues empty. That is the benchmark's limit, but a busy tab has it too, so an idle timer that fires late
  now starts once more.
- A sync that the node ended 2 s before its timeout queued again at once, with half of the time each turn. The SDKs now
  wait those 2 s.
- The TypeScript SDK first shrank its batches if one probe after a failure succeeded. A probe that is in flight when an outage
  ends does succeed, so the outage took 2.05 answered requests for each sync and 32 s. It now needs a probe before the failure too.
- One TypeScript closed loop gave 790 syncs/s because its processes started up to 11 s apart. One on the first cluster gave 1,251.
