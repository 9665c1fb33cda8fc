# What stands between a sync and 4 ms

## Problem

With TLS, rules and the archive, a sync took 7 to 10 ms of the three nodes' CPU, and allocated 2.04 MB. The targets are 4 ms and 0.4 MB. **Both are missed.**
The changes below take about a tenth off the CPU, all of it in the garbage collector and the JIT compiler.

## Method

`bench/measure-sync --devices 15000 --warm-up-seconds 45 --profile FILE`, with the nodes and the devices on 12 cores of a busy virtual machine. Each build is `2b686d2c` with only the changes of its row.
Each row is one run that ended with the storm, before the checker. Equal runs differ by a quarter, so **the milliseconds prove no gain**. The shares of a profile and the counts of objects are steadier.

| Build | CPU ms, whole storm | Compiler ms: all; first tenth | GC %: marking; pauses; refinement | Million live objects | Young pause ms: median; longest |
|---|---|---|---|---|---|
| `2b686d2c` | 8.3 | 0.91; 4.8 | 6.6; 4.7; 2.2 | 8.4 | 36; 102 |
| A [warm-up with rules and an archive](jvm-warm-up.md#samples-with-production-settings) | 7.9 | 0.60; 1.5 | 5.7; 5.0; 2.0 | 8.4 | 34; 122 |
| … and fewer old objects | 7.5 | 0.56; 1.5 | 3.3; 3.8; 0.8 | 5.4 | 28; 77 |
| … and the reader and the flush below | 8.8, with a compaction of 0.8 | 0.98; 3.1 | 2.9; 3.7; 1.1 | | |

With one morning of `overrides/uneven-fleet.json`, the first and the last build ran once each, on 20 cores at a load average of over 100. The collector had 7.2 and 5.8% of the profile. The compiler took 1.9 and 2.0 ms,
so **its gain did not show there**; on such cores neither warm-up can end within the 60 s that it had.

## Each stage against its limit

The third row's profile, at 7.6 ms without the compiler. The kernel has 10.5% of it, within the rows. The bytes were counted in a run with instrumented code.
A limit is arithmetic: from the unit costs of the next section, from [the earlier loops](http-and-tls.md), or from [the spike](engine.md#each-stage-beside-the-spike), which implements few clauses of the contract.

| Stage | Work of one sync | ms | Limit, ms | From |
|---|---|---|---|---|
| TLS handshake | One key exchange, one signature | 0.35 | 0.13 | The same code in a loop |
| Connection, HTTP, token, reply | 48 KB sent | 0.65 | 0.1 | An estimate: three passes and a dozen system calls |
| zstd | 67 KB to 16 KB, and the request | 0.46 | 0.29 | Repeating each compression at once |
| Peer connections with TLS | 104 KB | 0.59 | 0.15 | An estimate: five passes and the system calls |
| The log | 120 KB in 1.2 commits | 0.33 | 0.11 | The writes and fsyncs in a loop, and two passes |
| Flushes | 446 keys, 93 KB | 0.68 | 0.31 | LZ4 as measured, a miss for each key, two passes |
| The archive's uploads | About 25 KB | 0.09 | 0.02 | Four passes |
| **Mostly native code** | | **3.15** | **1.1** | |
| Reading and planning the upload; evaluating it | 200 operations in 54 transactions | 0.30; 0.89 | 0.11 | The spike |
| Locks and facts; applying on three replicas; the leader's cache | | 0.37; 0.38; 0.31 | 0.15 | The spike |
| Scans and the download | 54 records, and the stock | 0.75 | 0.05 | An estimate: 300 misses and one pass |
| Folds of busy partitions | | 0.21 | 0 | The spike has none |
| Raft, RPC, the pool and the rest | | 0.65 | 0.16 | The spike |
| Garbage collection | | 0.60 | 0.01 | The spike |
| **Java code** | | **4.46** | **0.5** | |
| The JIT compiler, not counted above | | 0.42 | 0 | |

Compaction is missing, because a storm of 20 s rarely has one. In the one run that had, it took 0.8 ms for each sync of the second half.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Native code alone takes four fifths of the target | 3.15 ms. For 4 ms, all Java code would have to fall from 4.46 to 0.85 |
| That Java code has no peak | No method of ours has more than 1.2% of the samples without its callees. All of protobuf's parsing and serializing is 8.3%, at over 30 call sites of at most 0.6% |
| This machine gives a core no third cache level | A dependent load takes 13 ns within 1 MiB, and 146 to 153 ns within 8 MiB, 64 MiB or 1 GiB. The Java stages' 4.46 ms equal 30,000 such loads |
| A sync replaces a core's whole second level, which has 2 MiB | It allocates 2 MB, and a loop allocates 4.9 GB/s here, so that alone is 0.4 ms. The handshake takes 2.7 times as long as in a loop |
| Three JVMs share the cores in this benchmark, and each has its own copy of the code | In alternate tenths of one storm, the nodes shared nine cores or had three each: 8.53, 7.98, 8.50 and 8.54 ms against 7.48, 7.69, 7.61 and 7.69. A node with its own machine is the second case |

So the rest is not in passes that can be removed one by one. These designs remain, with the bound of their gain in this profile. Together they would leave about 5.5 ms.

| Design | Bound | Why it is not built |
|---|---|---|
| Followers ingest the leader's files, and apply nothing | 9% | A new leader would first replay a write buffer |
| A download omits the nodes that the device has just uploaded | 7% | It changes the protocol, both SDKs and the checker |
| Facts, effects and entries without protobuf's objects | 8% | It is 30 hand-written codecs. The one that was tried below gained nothing |
| No LZ4 in a flush | 2.5% | The newest runs would take about twice the disk. In a large cluster, disks are scarcer than cores |
| TLS resumption across nodes | 0.5% | It [saves only the signature](http-and-tls.md#the-handshake-is-not-the-cost) |

## Fewer old objects

With 15,000 devices, the old generation stays above G1's threshold, so one marking cycle follows the other. That is also the usual state of a node whose caches are full. A cycle costs by the object.

| Change | Objects on a node, before | Effect |
|---|---|---|
| The dirty partitions are rows of `long` arrays (`LongRowMap`) | 1.6 million | Each record had also replaced an array in an old object, on three replicas. We attribute the fall of refinement to that |
| The source cache holds serialized histories | 1.8 million, of which 0.4 remain | A lookup decodes one interval |

They were measured together: a marking cycle took 417 to 449 ms instead of 662 to 789. What remains is mostly the cache of partitions, with 16 objects for each, derived tails and the log's index.

## What did not help

| Change | Result | Kept |
|---|---|---|
| A `WireReader` that the compiler can keep in registers | Its share of the allocation fell from 6.7 to 2.9%. Its CPU, against that of zstd, stayed | Yes |
| Recomputing a counter's versions on bytes | From 6.4 to 5.6% of the allocation, and 1.4% of the CPU as before. The decimal arithmetic still makes objects | Yes |
| Slices in place of direct buffers in a flush | JNI's own work fell from 0.7 to 0.5% | Yes |
| Marking from 60% of the heap instead of 50 | Three cycles in a storm instead of five. One of two runs had evacuation failures while the tree was loaded; that one also promoted earlier | No |
| `GCCardSizeInBytes=128` | Pauses 4.3%, refinement 0.9% | No |
| `MaxTenuringThreshold=1` with `AllocatePrefetchInstr=0`, which was to keep new objects out of the second level | Pauses 3.9%, and the workers' CPU unchanged against that of the HTTP threads | No |

## Wrong guesses

- We expected a parser's share of the profile to go with the parser. It did not, probably because it is the first touch of the bytes, which any reader pays.
- The JVM logs that it may unload compiled code after two marking cycles without a call, which could undo the warm-up overnight. In eight cycles after a short warm-up it kept as much
  code as with `-XX:-UseCodeCacheFlushing`.
