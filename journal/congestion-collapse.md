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

Three servers of 4 cores with six shards and TLS, and 16 to 24 cores for the devices, on virtual machines whose
network is a user-space tunnel. Their speeds differ between clusters, so compare only within a row group. The
closed loop has 192 syncs in progress. Every run is listed.

MEASUREMENTS

By itself, BoringSSL cut the event loop's CPU for a handshake and one small request from 5.4 to 6.2 ms to 1.4 to 1.7 ms
(four alternating rounds of 2,000 after one of 7.9 and 2.5 ms, at a load average of 90 on 32 cores, with epoll as well).
The other changes were measured only together.

## Slow readers

Linux grows a socket's send buffer to 4 MB, and wakes the writer only when a third of it is free. So a node
computed megabytes for each stalled reader at once, and saw no progress of a reader at 250 kbit/s for
most of the stall timeout of 60 s.

| Option | Judgment |
|---|---|
| A fixed send buffer of 256 KiB | Also limits a fast link to that much for each round trip. Kept where epoll is missing |
| `TCP_NOTSENT_LOWAT` of 32 KiB (chosen) | Bounds only the unsent bytes |
| A small limit for all pages after the first | A full repricing has several pages for every device, so it would cap the storm's rate on a slow network between nodes. Only first syncs have one |

READERS

## Wrong guesses and failures

- `backlog.json` was expected to collapse at `f144a83`, as it had on slower machines (124 to 154 s). On these it
  took 32 s. The outage did collapse.
- The first TypeScript run had 1,250 devices in each Node.js process, arriving within 5 s. A request with its
  handshake costs that process about 8 ms, so its timers fired before it had read the replies. It had not finished after 100 s,
  with the servers' queues empty. That is the benchmark's limit, but a busy tab has it too, so an idle timer that fires late
  now starts once more.
- A sync that the node ended 2 s before its timeout queued again at once, with half of the time each turn. The SDKs now
  wait those 2 s.
