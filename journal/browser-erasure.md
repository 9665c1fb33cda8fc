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

## What it cost

The two seeds take 144 KiB of the quota. That made the test of a 6.8 MB quota fail, where 668 kB were such a pinned file. A download that exceeds the
quota now starts a compaction and tries once more, as large writes of records already did.
