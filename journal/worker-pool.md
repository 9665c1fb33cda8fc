# Workers that poll and write the sockets

## Problem

Threads, sockets, Raft, RPC and the log were 17% of a saturated sync of the comparison (1.6 ms of 9.7), and 43%
with two connections, where parking and waking alone were 18%. At 50 syncs/s the machine made 350 to 390
context switches for each sync. One Raft round woke about twelve threads: on each of two nodes the peer event loop
twice, a worker two or three times, and the log's thread, besides a timer of 1 ms.

The goal was a third of that cost. **It is missed at saturation**, and partly reached at a low load.

All figures are from virtual machines of 8 cores, with three nodes on 6 of them. Their hosts were shared: one
build varied between 576 and 646 syncs/s on one machine, and between 385 and 686 across machines.

## Options

| Option | Verdict |
|---|---|
| A thread for each shard, as in the spike | Not built. A message still wakes the event loop and then the owner, and a reply the event loop again. A node with 30 replicas has 30 such threads |
| Shards on Netty's event loops | Not built. A replica blocks when it opens a store or stalls on a write, and Netty cannot hand a loop to another thread. [Running their tasks there](commit-latency.md#switches) lost 4 to 11% |
| Netty's native transport | Not built again: it [gained 1%](event-scheduling.md#switches), and keeps every hop |
| **Polling is a duty of the pool, and the sender writes** | Chosen, as in the runtimes of Go and Tokio |

Only Netty's event loop may write to its channel, so the sockets are now the JDK's. TLS is still Netty's handler, in an
`EmbeddedChannel`. The log is an ordinary scheduler: its tasks are long, so the pool hands over the poll before each fsync.

## Results

Three alternations on one machine, of the comparison's workload with 96 connections for 20 s, and then at 50 syncs/s for 20 s. "After" has this change and
[fewer Raft messages](peer-packets.md), but none of the other steps of the new engine, and not the fixes under "What went wrong".

| | Before | After |
|---|---|---|
| Saturated, syncs/s | 520, 594, 568 | 565, 647, 798 |
| Saturated, CPU ms for each sync | 10.2, 9.2, 9.7 | 9.8, 8.7, 7.0 |
| At 50/s: server CPU, ms/s | 1,254, 1,053, 1,112 | 866, 871, 614 |
| Context switches/s | 19,400, 19,800, 19,700 | 10,100, 10,000, 10,100 |
| Packets/s | 3,390, 3,388, 3,361 | 2,367, 2,368, 2,402 |
| p50, ms | 13.4, 12.0, 12.5 | 11.3, 10.8, 8.2 |
| p99, ms | 39.1, 24.3, 25.7 | 36.7, 80.0, 18.5 |

The host seems to have been quieter in the last run. The p99 of 1,000 syncs shows no gain; the cause of the 80 ms was not found.

One run of each step on each of three machines, at 50 syncs/s, showed no saturated gain. A dash is a run without a sample.

| | Before | The pool and the sockets | And [fewer Raft messages](peer-packets.md) |
|---|---|---|---|
| Context switches/s | 19,300; 17,400; – | –; 11,300; 11,800 | 9,600; 9,400; 9,600 |
| Packets/s | 3,205; 3,036; – | –; 2,562; 2,535 | 2,172; 2,185; 2,188 |
| Disk flushes/s | 552; 499; – | –; 516; 544 | 488; 469; 482 |
| Server CPU, ms/s | 949; 1,840; – | –; 1,687; 922 | 897; 1,327; 760 |
| p50, ms | 11.1; 26.6; 11.1 | 10.4; 20.2; 10.5 | 10.2; 18.6; 9.9 |
| p99, ms | 19.5; 72.1; 29.1 | 28.6; 97.6; 24.7 | 23.8; 74.5; 19.6 |
| Saturated, syncs/s | 646; 385; 686 | 589; 385; 667 | 558; 415; 693 |

The saturated share stayed at 14 to 17% of the profile. With `fccdf40` it was 16% of 8.0 ms, on a machine that was slower
than the spike's, whose sockets and log take 0.24 of 1.34 ms:

| Part | Share |
|---|---|
| Parking and waking | 3.0% |
| Polling and reading | 2.3% |
| fdatasync; the log's write and index | 2.2%; 1.4% |
| Raft | 2.0% |
| Writing to sockets; framing | 1.9%; 0.8% |
| The pool and the schedulers | 1.8% |
| RPC | 1.1% |

A saturated sync still takes 11 packets, those of HTTP included, and 0.9 fsyncs. These fall only with larger batches of uploads.

## Switches

[Set at random](../experiments/worker-pool/README.md) for each 500 ms. The figures are changes in percent, one for each run. Their standard
error is 3 to 5, and 2 for the workers' CPU time.

| Variant | Saturated rate | At 50 syncs/s | Kept |
|---|---|---|---|
| A task is short up to 1 ms, not 0.3 | −2, +5 | Latency +29, +19; CPU −9, −6 | no |
| Up to 1.5 ms | −4, −1, +4, −5; workers' CPU −4 | | no |
| Up to 3 ms | −9, −1 | Latency +28, +50; CPU −14, −13 | no |
| Tasks may wait up to four times longer when several workers are busy | +4, −3 | Latency +1, +1 | yes |
| Followers apply at the tick | +1, +1 | Latency −3, +1 | yes, so that no ack waits for a slow apply |
| At most 2 active workers, a node's share of the cores | +4, −4, 0, +4; workers' CPU −5 | | no: a node does not know that share |
| The log waits 1 ms for more entries | 0, 0, +1, +4 | | no |

## What went wrong

- **Downloads starved.** A woken worker took the task with the highest priority, whichever task it had been woken for, and
  starved workers still counted as soon free. With 24 nodes on 8 cores and 192 arrivals a second, 114 of 4,800 syncs
  completed in 85 s, until the uploads had ended. Now a queue with overdue tasks gets half of its threads first. Together with the next
  fix, the same storm took 38 s instead of 109 (one run each).
- **A busy CPU looked like a slow disk.** On 12 saturated servers of 2 cores, log writes took 26 to 34 ms, and 21 leaderships moved
  in 97 s. The pool now measures how long a woken worker waits for a core, and the log subtracts that. The 24 nodes
  then made no such transfer, against 7.
- The bulk pool's mean is short, but one of its tasks can be a flush. Its tasks never count as short. This was not measured.

## Wrong guesses

- That half the context switches would raise the saturated rate. They fell from 37 to 28 for each sync, and the gain was between nothing and 9% in all but one run.
  A sender that writes itself makes more write calls, since the event loop's queue had batched them.
- That 1 ms was the better threshold: two whole runs were 25 and 26% faster with it. The switches showed that to be noise.
- That a reused log file needs no metadata write. On ext4 without a journal, each fdatasync also writes the inode, for its
  modification time. That is a fifth of the call's CPU, and we found no way for a program to avoid it.

The log's index hashed keys that end in a counter with the multiplier 31, so about eight collided. With 257, its share
fell from 0.2 to 0.05%.
