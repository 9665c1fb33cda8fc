# The TypeScript store on SQLite

## Problem

[The first store](typescript-store.md) kept the replica in memory: 53 MB and a replay at each start for a territory of 230,000 nodes. A manager has 50
territories, and the goal is an open in 1 s within 200 MB. Reads must stay synchronous, because transactions and live queries are synchronous callbacks.

## A synchronous read on each platform

| Option | Judgment |
|---|---|
| Browser: SQLite on OPFS | Synchronous only in a dedicated worker. Each callback of an app would have to move there, and tabs would need a leader |
| Browser: a worker, and a page that spins on shared memory | Needs cross-origin isolation |
| **Browser: SQLite in the page, over immutable blobs in IndexedDB** | Chosen. A synchronous request for a `blob:` URL is a file read. Writes go to new segments, and the state record names the version, so the Web Locks and the atomic write stay as they were. A tab keeps its snapshot without a lock |
| Node.js: `node:sqlite` | Needs Node.js 22 |
| Node.js: `better-sqlite3` 12 | Its install script downloads a binary or compiles one, which took 110 s. Version 13 needs Node.js 22 |
| Node.js: `libsql` | `close` left the file open, and an insert took twice as long |
| **Node.js: `@photostructure/sqlite`** | Chosen. It has the interface of `node:sqlite`, and its binaries are in its package |

The chosen binding's `close` has the same fault, which a log that was never truncated revealed. The adapter attaches the file to an empty
database, since `DETACH` closes it at once.

## Making a download atomic

The replica has its own file, so that damage, a full disk and `resetCache` never touch the outbox.

| Option | Judgment |
|---|---|
| Deltas in memory, above a file that is merged now and then | Each open replays them, with a disk read for each update. SQL queries would miss them |
| The state first, and the chunks as a redo log | A full disk fails the file's commit after the state has moved |
| **The file first, with the new state in it** | Chosen, as in Java. The next load writes that state if a kill came between them. A browser has both versions, and never needs it |

`MemoryStorage` and custom storages have no SQLite, so the chunk log stays for them, as Java keeps its `MemoryReplica`. It is also the migration: an earlier
log is replayed as before, copied into a file, and deleted by the write that names the file.
