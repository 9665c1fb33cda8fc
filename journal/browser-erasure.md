# Erasing from a browser's files

## Problem

After an [erasure](erasure.md), a search of Chromium's profile found the values of the outbox, although the report counted the store as done.
All IndexedDB databases of an origin share one LevelDB, which keeps a replaced value until a compaction happens to reach it.

## Options

| Option | Judgment |
|---|---|
| SQLite on OPFS, with `secure_delete` | Its synchronous file access exists only in a dedicated worker, and one worker owns the file, so tabs would need a leader. WebKitGTK has no OPFS |
| Moving the records to a new database at each purge | It depends on a background compaction that the page cannot observe. Used once, for the database of earlier formats |
| Encryption, with the key in OPFS or the Cache API | Neither promises a sync. A power loss after a purge could take the key, and the whole outbox with it |
| Encryption, with the key in a `Blob` | Chromium keeps a blob's file until the garbage collector has found every handle |
| **Encryption, with a key derived from 72 KiB of random bytes** | Chosen. Chromium gives a value of over 64 KiB its own file, syncs it with a strict transaction, and exposes no handle. The seed has its own database, which other browsers keep in one file |

The cipher is ChaCha20 in JavaScript, because the precondition of a write is checked inside its transaction, which would commit during a wait for
`crypto.subtle`. It has no tag, so damage reaches the records' own checksums as before. The seed is stored twice, since its loss would take every order.

`browser-files.test.ts` finds both copies of the seed in the profile, erases, and then finds neither them nor a value.

## The database of earlier formats

Which steps remove a value from the files of Chromium 156. `s` creates and deletes a scratch database, and `d` deletes the one with the value.

| Steps | New profile | After 15 MB of other records |
|---|---|---|
| `d` | Stays | Stays |
| `s d` | Stays | Stays |
| `d s` | Stays | Gone |
| **`s d s`** | Gone | Gone |

LevelDB's log explained it. A deletion compacts the database's range, but a value and its tombstone from one memory table land in one file, which is not
compacted. The first `s` separates them. The deletion then drops the value, but its own iterator pins the replaced file, which only the next flush deletes.
The earlier attempts had never deleted the database that held the values.

### Why that failed at times

Under load, `s d s` left the value in 8 of 137 new origins. In each of the seven logs that were read, the first `s` had a manual compaction but no new table.
LevelDB's `CompactRange` flushes with a write that has no batch. `BuildBatchGroup` takes that write into the group of a concurrent one, and then nothing is flushed.
The concurrent write was the SDK's own next step, since Chromium reports a deletion before its background task has run. The first guess, that those tasks run in parallel, was wrong.

The sources (`leveldb_scopes_tasks.cc`, the LevelDB `backing_store.cc` and LevelDB's `db_impl.cc`) also show that no sequence of steps can be certain:

| Fact | Consequence |
|---|---|
| A page starts a compaction only by deleting a database, and gets no event when it has run | It cannot avoid a concurrent write, or wait for the result |
| All databases of an origin share the LevelDB, and its iterators | With a cursor open in another database, the value stayed in 5 of 5 runs. In three of them a purge followed, left it too, and returned true |
| The compaction covers that database's key range, whose ID is never used again | A table that it has missed cannot be named later |
| The only thing that a page sees of the files is the sum of their sizes | It cannot check the result |

Only clearing the site's data removes the directory, and that takes the app's own data and the outbox with it.

| Option | Judgment |
|---|---|
| Pauses between the steps | The length of a background task has no bound, and a cursor defeats them |
| A storage bucket for the new store | It has its own files, but the plain records are in the default bucket, which a page cannot delete |
| Returning false from the purge | The erasure stays pending, but every sync would rewrite the replica and replace the key again |
| **The store purges once, and tells the server that it has an unerasable copy** | Chosen. The report never counts it as erased. The cost is that each such tablet needs its site data cleared once |

The migration still removes what it can. It creates eight scratch databases **before** the deletion, so that their keys are in the same table as the value.
Deleting each is then a further full attempt, where `s d s` needed three particular flushes to succeed. It left the value in 0 of 160 origins under the same load,
and both cases of the test passed 35 runs of 35 at a load of 100 to 170.

## Downloads, indexes and totals

These had stayed unencrypted, because in Chromium each is a file that goes with its value. The first search of three browsers' profiles, with the packed SDK, disproved that.

| After an erasure, a value of a stored index or total | Unencrypted | Encrypted |
|---|---|---|
| Chromium 156 | Still in two blob files after 3 s, gone after 23 s. A blob stays until its handles are collected | Never in a file |
| Firefox 153 | Still in the cache's SQLite file after 23 s | Never in a file |
| WebKitGTK 2.50 | Gone | Never in a file |

They are now encrypted with keys in the state record, which the erasure replaces: that of the replica's file, or one that is new whenever no former chunk stays.
The cipher is AES-GCM, since no transaction waits for it, and it replaces their SHA-256. An earlier SDK's downloads were in the same database, so a migrated store reports its
unerasable copy in every browser. The plain records themselves were gone in Firefox and WebKitGTK, and in all three an erasure removed the former key's seed.

## What it cost

The two seeds take 144 KiB of the quota. That made the test of a 6.8 MB quota fail, where 668 kB were such a pinned file. A download that exceeds the
quota now starts a compaction and tries once more, as large writes of records already did.
