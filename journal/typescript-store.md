# The TypeScript SDK's store

## Problem

The Java SDK reads its replica from SQLite synchronously, inside the transaction callback. IndexedDB
is asynchronous, commits a transaction as soon as it has no request, and is shared by tabs that can
close at any moment. The outbox must be durable, and a download atomic and resumable.

All figures are from a 32-core machine that other work kept at a load average of 33 to 54.

## Options

| Option | Result |
|---|---|
| One IndexedDB record for each node, with an index on parent and name | Tried as a bare loop of 20,000 puts in Chromium: 7,400, 7,800 and 9,100 nodes/s, so about a minute for 500,000 nodes before any decoding. Every read would be asynchronous, and so would guards and callbacks. Rejected |
| SQLite in WebAssembly | Not tried. It would need a worker that owns the file, and so an asynchronous API and an election among tabs |
| **The replica in memory; on disk, a log of the downloaded chunks** | Chosen. Staging a chunk is already its final write, and applying a download is one write of the log's bounds. It costs memory (243 bytes of heap a node, plus its 135 encoded bytes in the test) and a replay on opening |

The log is rewritten from memory once its deltas outweigh its base. The storage is then only an ordered
map with atomic batches, so Node.js uses LevelDB (`classic-level`, whose binaries are in its package)
under the same layout, and one fixture covers both.

Since [queries](queries.md), the log holds the chunks decompressed.

## The worst gap: decoding

`npm run bench`, three runs each, in milliseconds. The two versions ran 20 minutes apart.

| 500,000 nodes | Generated decoder | Scanner, with fields decoded on read |
|---|---|---|
| First sync, Node.js | 19,600; 10,900; 12,200 | 7,130; 2,610; 3,350 |
| First sync, Chromium | 9,740; 9,470; 12,300 | 2,900; 3,530; 3,780 |
| Opening, Node.js | 13,500; 12,400; 13,400 | 2,000; 1,910; 2,150 |
| Opening, Chromium | 8,890; 9,420; 9,470 | 1,980; 2,040; 2,500 |

Opening took as long as the sync, so neither the network nor the writes were the cause. The two
decoders alone, alternately on 200,000 nodes: 2,783, 2,775 and 2,889 ms against 293, 318 and 227 ms.
Building the two indexes adds 100 to 170 ms. The scanner came with a cheaper conversion of IDs to
strings, which was not timed by itself.

A read now pays for decoding: 12 to 19 µs a node. A hand-written field decoder would cut that, but
would be a second copy of the value format.

An order costs 0.55 ms of CPU; the rest is the write, and in a browser the lock and a read of the state
record. A bare IndexedDB write took 1.8 to 2.3 ms with strict durability and 0.8 to 1.3 ms relaxed, which
is too little gain to risk an order for.

## Tabs

| Option | Result |
|---|---|
| One leader tab that owns the store | Not built: followers need a message protocol, and depend on a tab that may be in the background |
| Optimistic writes, repeated on a conflict | Not built: the callback would run twice |
| **A Web Lock around each change, and a revision in the state record** | Chosen. A tab catches up under the lock, then runs the callback once |

Each write also compares the state record inside its own transaction. That covers a closing tab whose
last write is still on its way when its lock is released, and a cleared store.

Java holds its sync lock for a whole sync. An automatic sync would hold it through an outage, and block
the other tabs. Here it is held for one request, so a request may download only if it carries every
pending transaction: another tab may have uploaded a later one without getting its verdict.

## Read against IndexedDB's documentation

Sources: MDN's pages on `IDBTransaction`, its `durability` and `IDBRequest.error`, and WebKit's "Updates
to Storage Policy".

| Documented | Consequence |
|---|---|
| Only `strict` waits for persistent storage, and it is a hint | Every write asks for it. No test cuts the power |
| A transaction is active only in the task that made it and in its requests' handlers | A batch is complete before its transaction opens, and only its own requests are awaited |
| An exceeded quota is a `QuotaExceededError` | Success is the `complete` event alone. Tested with a quota override |
| `NotReadableError` means that a record's value is lost for good | Found in this reading: it blocked opening, and with it the outbox. A lost chunk now clears the replica |
| Eviction removes a whole origin, unless its storage is persistent | Nothing in the origin can save the outbox. The app asks for persistence; the SDK reconnects as a new store |

## What the conformance vectors found

The protobuf library decodes strings with a default `TextDecoder`, which drops a leading U+FEFF. A node
with such a name had another name in TypeScript than on the server. Nothing else differed from the Java
SDK on the first run.

## Weak links

A browser's `fetch` does not tell a dropped upload from a missing network, so an hour offline would
shrink upload batches to 1 KiB for the whole next sync. They double again with each batch that arrives.
