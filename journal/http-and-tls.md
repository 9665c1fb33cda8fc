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
