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

## The outbox

A browser keeps its records in IndexedDB, [encrypted](browser-erasure.md). Node.js and React Native share `SqliteStorage`.

| Question | Choice |
|---|---|
| How to read a damaged file | Each row is a frame with a marker, its key and a checksum, and fits into a page. A search for markers replaces a parser of SQLite's format, and tries each single bit of a bad frame |
| Which journal | A persistent rollback journal. A write-ahead log needs fewer syncs, but one damaged frame silently drops all later commits |
| A sync that fails | A new connection rolls back. If only the journal's last sync failed, the write has committed, and a further commit makes that durable. `failed-writes.test.ts` injects each failure with `strace` |
| Where the state record is | Twice. With one copy, the ported test of bad last pages lost the replica, which LevelDB's older versions of the record had kept |
| The lock | SQLite locks the file `LOCK`, as LevelDB did, so the lock also excludes an earlier SDK. A directory named `CURRENT` makes that SDK fail afterwards |

The migration reads LevelDB's files itself and merges them by sequence number, so it needs neither LevelDB nor the code that repaired its files.

## Figures

[Performance](../docs/reference/performance.md#the-typescript-store) has the manager's store. All runs were on a busy machine, so they prove no gain, and none alternated with the former store.

| Change or probe | Result |
|---|---|
| Binding values through the C functions instead of the wrappers, in Chromium, 510,000 nodes | 18.8 s before and 10.6 s after, one run each |
| A synchronous request for a slice of a blob | 4.1 ms for 8 KiB and 5.2 ms for 64 KiB, at a load of 95. Blocks therefore have 64 KiB |
| One URL for each segment, with a `Range` header | 5.4 and 6.7 ms. Rejected |
| Reusing one `XMLHttpRequest`, or copying its text at once | No clear effect on memory |

Node.js meets both goals. **Chromium misses them.**

- Memory: 500 requests of 64 KiB, with no SDK, grew the renderer by 100 to 170 MB. Smaller requests for random reads would leave less garbage.
- Opening: 1.3 to 1.8 s with 3 territories and 2.5 to 5.6 s with 50. It was not profiled. It compiles SQLite, gets a handle for each segment of 4 MB, and opens a database
  with a read-write transaction for each read of a cache. An idle machine has not been measured.
- A read without that cost needs the device in a worker, on OPFS.

A quota of 5.8 MB failed once in four runs of its test. The output that names the step was lost; by arithmetic, the key and two versions of the pages left a download almost no
space beside the reserve. The key now counts against the reserve.
