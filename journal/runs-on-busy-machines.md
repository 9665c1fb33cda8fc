# Runs on busy machines

These figures stood in the manual. They come from machines that other work kept busy, and precede the engine of 0.2.0, so
they show orders of magnitude only. The manual keeps each command.

## Back office

`bench/time-features`, one cold run on three nodes that shared 20 AMD EPYC cores with other work
(load average about 70), in milliseconds:

| Request | 1,000 nodes | 100,000 nodes |
|---|---|---|
| Insert every node | 399 | 5,196 |
| Set a field of every node, by path | 440 | 6,723 |
| Set one field | 50 | 60 |
| Read the subtree | 201 | 2,905 |
| Diff, every node changed | 347 | 6,786 |
| Diff, one node changed | 37 | 94 |
| Feed of 100 or 10,000 orders with 10 nodes each | 198 | 2,982 |
| History of 100 or 10,000 versions | 92 | 787 |
| Its newest 100 versions | 52 | 31 |
| Inbox of 10 or 1,000 refusals | 50 | 248 |

## Live updates

`bench/time-live-updates`: 30,000 streams on three nodes, without TLS. Nodes and clients shared 20
AMD EPYC cores with other work (load average 40 to 70). A delay runs from sending the transaction to
receiving the frame, so it includes the commit.

| | Result |
|---|---|
| Live heap | 7.5 KB a stream: 419 MB on all nodes, against 194 MB without streams |
| Idle CPU | 0.20 cores on all nodes, against 0.11 |
| A change for 10 devices | p50 92 ms, p99 181 ms; maximum 2,107 ms, in a run whose slowest commit took 1,954 ms |
| A change for all 30,000 | p50 259 ms, p99 636 ms; maximum 779 ms |

Under the load of `bench/run-nomadtree`, live updates are 2.4% of the servers' CPU samples while
every node has a stream. The part that runs without streams is 0.03%.

## Replication

`ReplicationBenchmark`. On a 32-core AMD EPYC machine that was busy with other work. The ranges cover three runs.

| Three replicas of one group, in one process; 10 KB entries | Entries/s | p50 | p99 | CPU per entry, all replicas |
|---|---|---|---|---|
| 1 append at a time | 550–910 | 1.0–1.4 ms | 2–6 ms | 1.8–1.9 ms |
| 64 appends at a time | 12,600–22,400 | 2.3–3.8 ms | 11–16 ms | 0.23–0.27 ms |

## TypeScript SDK

Before store format 2. Milliseconds, best and worst of three runs of `npm run bench` in `web/`, with a three-node cluster on
loopback. The machine has 32 AMD EPYC cores, which other work kept at a load average of about 43.

| Measure | Node.js 20 | Chromium |
|---|---|---|
| A bare durable write of 1 kB: p50 | 0.7–1.6 | 2.7–4.4 |
| A durable order of 12 operations: p50 | 1.9–3.4 | 6.1–7.9 |
| The same: p99 | 6.2–11 | 19–28 |
| The same beside 500,000 nodes: p50 | 3.0–4.0 | 10–11 |
| A first sync of 1,000 nodes | 64–858 | 95–274 |
| A first sync of 500,000 nodes | 2,610–7,130 | 2,900–3,780 |
| Opening a store of 1,000 nodes | 15–33 | 20–23 |
| The same with 2,000 pending orders | 453–638 | 480–510 |
| Opening a store of 500,000 nodes | 1,910–2,150 | 1,980–2,500 |

The worst first syncs in Node.js are the server's first downloads of each tree.

With format 2 and decompressed chunks, on 8 cores at a load average of about 20, in Node.js and in Chromium: an order's p50 was 1.8–4.8 and
7.8–11 ms, a first sync of 500,000 nodes took 5,120–11,600 and 3,500–5,210 ms, and opening that store 2,050–2,190 and 1,440–2,300 ms.
The machines differ, so this does not show whether writing the chunks decompressed slows a first sync.
