# The CPU of HTTP and TLS

## Problem

In the morning each sync has a connection of its own. With TLS, rules and the archive, the HTTP threads took 1.8 to 2.0 ms of a sync's 12 to 15,
and the TLS between nodes another 0.4 to 0.6. The plan was a cheaper handshake and the resumption of sessions.

## The handshake is not the cost

The server's side of a handshake in a loop, without sockets, against the JDK's client. Medians of 1,000, in two rounds on a busy machine.

| Provider | Full, µs | Resumed, µs |
|---|---|---|
| JDK 25 | 565, 760 | 480, 461 |
| BoringSSL, which the node already used | 132, 194 | 92, 152 |
| The same without delegated tasks | 132, 178 | 94, 111 |

| AES-128-GCM, encrypting and decrypting | 200 bytes | 16 KiB |
|---|---|---|
| JDK 25 | 1.4 µs | 9.5 µs |
| BoringSSL | 0.8 µs | 3.0 µs |

The certificates were P-256 already. Ed25519 was not tried, because browsers reject such certificates.

A resumed TLS 1.3 session still exchanges keys and takes the same round trip. It saves one signature, about 40 µs, and 550 bytes.
In a node the same native handshake takes about 350 µs, probably because its code and tables have left the caches between two connections.

| Option | Outcome |
|---|---|
| **Tickets last two days instead of 300 s** | Chosen. BoringSSL rotates its keys in memory, and a device returns to its home shard's leader |
| Ticket keys that derive from the cluster key, for all nodes | Not built. Clients keep sessions by host and port, so it helps only behind one name or after a restart. TLS 1.2 would lose its forward secrecy, and the cluster key would impersonate a node |
| Sessions in the SDKs' stores | Not built. The JDK and browsers cannot export one. Both resume while the program runs |

## What changed

| Before | After |
|---|---|
| Vert.x: seven handlers, a context, four timers and a finalizer for each connection; the acceptor on a thread of its own; two writes for a reply of 48 KB | Netty's decoder and encoder with `HttpConnection`. One timer, the acceptor on an event loop, and one write |
| A zstd context for each request | One for each thread |
| Between nodes, Netty's `SslHandler` in an `EmbeddedChannel`, with pooled buffers, promises and three copies | `TlsCodec` calls the engine, on a few buffers that all connections share |

`bench/measure-sync`, alternately on an idle machine of 32 cores. Its host was busy during the second pair, and the first run was slow in every thread.

| | Before | After |
|---|---|---|
| HTTP threads, ms for each sync | 2.05, 2.64, 1.77 | 1.42, 1.43, 1.38 |
| TLS between nodes, % of the profile | 3.8, 3.2, 3.4 | 2.0, 2.0, 2.1 |
| Whole sync, ms | 15.2, 17.5, 12.4 | 11.5, 11.1, 11.3 |

The last pair is the fair one: 0.4 ms less in HTTP, and 0.2 between nodes. The first two rows of changes were not measured separately.

## What remains

Of 1.5 ms on a busy machine: the native handshake 0.4, the kernel about 0.3, decoding the request 0.11, the token 0.06, and starting the sync 0.1.
The rest is Netty's channel and TLS handler, with no item above 0.07. A device that keeps its connection pays none of the handshake.

## A second attempt on all that surrounds a commit

The goal was 1.8 ms for HTTP, the peers, Raft, the log, the pool, the archive and garbage collection together. **It is missed, and nothing was changed.**
One profile of `bench/measure-sync` on a busy machine, with 6.76 ms for a sync, has 2.5 ms there:

| Part | ms | What stands in the way |
|---|---|---|
| HTTP and TLS | 0.99 | The native handshake is 0.30, and decoding the request 0.12. No other item exceeds 0.05 |
| Peer connections | 0.39 | 8 writes and 4 reads. An entry is serialized once, and shared by the log and both followers. Most of the cost follows the bytes |
| The pool and the timer | 0.30 | 25 tasks and 5 wake-ups |
| The log | 0.26 | 1.1 commits. The second fsync is 0.05, and [cannot go](commit-latency.md#why-a-commit-keeps-its-second-fsync) |
| Garbage collection | 0.22 | With 15,000 devices it is 0.89: the old generation stays above the threshold, and a marking cycle of 6 million objects runs for each 7,500 syncs |
| Raft, RPC, the archive's uploads and the rest | 0.35 | A commit index already waits for the next entry |

A sync's entries were 29 KB for the decision, 9 KB for the finishes and 1.3 KB for the prepares. Heads and segments added up to 120 KB in some seconds. A KB costs
about 7 µs in TLS, sockets and logs, so smaller entries gain more than any change below them.

| Option | Measured | Why not |
|---|---|---|
| `O_DIRECT` for the log | A record of 70 KB: 54, 52 and 53 µs of CPU, against 33, 30 and 32. The marker: 29 against 26 | 1% of a sync, and a restart would read the whole log from the disk |
| `O_DSYNC` in place of the call | 2 µs less | |
| Promoting survivors after one collection | 0.24 and 0.25 ms of pauses' CPU, against 0.27 | G1 already does so in about half of the collections |
| [Compiling without speculation](jvm-warm-up.md#deoptimization-at-the-start-of-a-storm) | | Slower code |

On 48 servers, connecting and transferring took 21 ms of a sync's 75, about five round trips. By arithmetic two of them are TCP's slow start for a reply of 48 KB, which only
the host's `initcwnd` can change. That was not measured.
