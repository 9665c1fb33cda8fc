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

[Performance](earlier-figures.md#the-typescript-store) has the manager's store. All runs were on a busy machine, so they prove no gain, and none alternated with the former store.

| Change or probe | Result |
|---|---|
| Binding values through the C functions instead of the wrappers, in Chromium, 510,000 nodes | 18.8 s before and 10.6 s after, one run each |
| A synchronous request for a slice of a blob | 4.1 ms for 8 KiB and 5.2 ms for 64 KiB, at a load of 95. Blocks therefore have 64 KiB |
| One URL for each segment, with a `Range` header | 5.4 and 6.7 ms. Rejected |
| Reusing one `XMLHttpRequest`, or copying its text at once | No clear effect on memory |

Chromium first seemed to miss both goals, with 363 to 400 MB and an open in 2.5 to 5.6 s. A profile, at a load of 100 to 150, showed other causes than the guessed ones.

| Guess or probe | Result |
|---|---|
| The requests leave garbage, so smaller ones need less memory | Blocks of 8 KiB: 9,411 requests instead of 3,211, 423 MB in the renderer instead of 379, and 524 ms for an account instead of 238. Rejected |
| `abort()` frees the response | No effect |
| A memory dump after a garbage collection | 260 MB of response texts were alive, and the JavaScript heap had 14 MB. **Playwright's debugger session keeps the body of each response.** The benchmark now attaches none, and the same store took 149 MB |
| Compiling SQLite and opening the databases make the open slow | All of that, with the handles of 570 segments, took 0.8 s of 6.2 s |
| The rest of the open | Each run leaves 100 orders, and the first read applies them to the view. 400 orders in 100 accounts made 574 requests, which took 3.5 s |

On a new store and 12 cores of their own, three runs then took 139 to 153 MB, and opened in 1.04 s with no pending order and 2.2 s with 100 or 200.
So the open grew with the accounts that have pending orders, at about six requests each.

### The open, in under a second

There were two causes. The table was ordered by ID, so each of a territory's 70 accounts had its own leaf and inner pages. And the replay of the outbox waited for each page in turn.

Milliseconds in Chromium for 50 territories, one run each, on 12 cores of their own in a busy machine. The last two rows also read a stored total of about 25 MB, and are without a control run in between.

| Design | No pending order | 100 | 200 |
|---|---|---|---|
| Ordered by ID | 1,010 | 2,020 | 2,210 |
| Ordered by parent and name, with an index by ID | 388 | 1,590 | 3,040 |
| **That, and the pages of the pending work loaded in parallel** | 495 | 960 | 957 |

The preload runs the lookups against a file that fails at each missing page, loads all those pages asynchronously, and repeats that for each level of the B-trees.
It stores nothing, so it has nothing to invalidate or to erase. The margin is small: with 300 orders on the shared cores, slicing the blobs took 450 ms of 2,170,
and the two exceptions for each miss 119 ms. Going further needs the device in a worker, on OPFS.

The order has a cost. A read by ID descends two trees, which may be why the second row is worse with 200 orders, and reading an account's lines by ID took 124 to 177 ms instead of 117 to 120.

| Other change or probe | Result |
|---|---|
| One value for all children, through `group_concat`, because the binding allocates a buffer for each value. With it, siblings share the string of their parent's ID | A scan of 510,000 nodes in Node.js: 6.9 s before and 4.3 s after, under a profiler, one run each |
| Reading 4 or 8 blocks ahead in a scan | 765 and 669 requests instead of 1,126 for a territory, and 10.3 and 10.6 s instead of 11.9 at a load of 130. Rejected: that is within the noise |
| A stored copy of what the replay has read | Not built. Each save would write it, and an erasure would have one more copy |

A quota of 5.8 MB failed once in four runs of its test. The output that names the step was lost; by arithmetic, the key and two versions of the pages left a download almost no
space beside the reserve. The key now counts against the reserve, and the test has since passed ten runs of ten.

## A model's review

A model that had not written the code installed the packages of 0.3.0 and 0.4.0 outside the checkout, and sent SIGKILL at random times. After each kill it compared the view
with the confirmed saves, and checked that 3,000 nodes of one transaction had the same value. At the end it compared the server, and each photo.

| Trial | Node.js | Chromium, with two tabs |
|---|---|---|
| Kills during the migration of a store that SDK 0.3.0 wrote and never closed | 25, with 2,000 orders | 12, with 1,000 orders |
| Kills during saves, syncs, downloads, uploads of photos and `resetCache` | 40 | 15 |
| Confirmed orders that were lost or doubled | 0 of 2,809 | 0 of 1,171 |

One kill left `new.sqlite`, a copy of the whole outbox, until the next erasure. An open now deletes it.

The tests that replaced LevelDB's had lost four checks, which are back and pass: a process saves again after a failed write, a repeated `close` spares the next storage,
an erasure keeps each entry whichever page fails, and a browser without SQLite erases its files. The others concerned LevelDB's reopening and its lock files.

On a full disk of 24 MB, a store of 0.3.0 with 500 orders migrated, saved and uploaded. One whose 7,879 orders had used up its reserve did not open, and uploaded all of them once there was space.
That stays a known issue, because a migration in place would need LevelDB's writer again.

Attachments in `device.sqlite` cause two more. With 12 MB of photos on that disk, orders and photos uploaded, but `resetCache` could not copy the file. And 180 MB of photos made an open
take 1.5 to 1.6 s on a busy machine. Files of their own, as in Java, would remove both.
