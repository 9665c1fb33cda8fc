# Several subjects on one device, and erasure

## Problem

A store had one outbox, and uploaded it with whatever token the application supplied. After a change
of user, the first rep's orders committed under the second one's name, or became invalid for lack of
a grant. A revoked tablet kept its replica, and `resetCache` left the bytes in the files.
`StoreAccessTest` and `store-access.test.ts` reproduce all three.

## Whose work it is

The options were compared by reasoning, and only the last was built.

| Option | Judgment |
|---|---|
| Refuse to sync while another subject has pending work | The second rep's orders queue behind the first one's, and wait for a person who may not return |
| Store the token with each transaction | Tokens expire, and a signed-out user's token stays on the tablet |
| Name the author in the transaction | Any subject could write under any name |
| An outbox for each subject, and one replica | The second rep reads the first one's data, and a download can contain a commit that the other outbox still shows as pending |
| Hand the store over when nothing is pending | After a restore, retained commits are resent under the new name |
| A whole store for each subject | Chosen. The server needs no change |

The subject is the token's `sub`. Reading it only at a sync would give the first rep an order that
the second one saved before syncing, so each save reads it too. That puts the token supplier on the
path of a save. The TypeScript SDK waits for it for 1 s; the Java SDK starts no threads, and
documents that the supplier must not block. A store of version 0.1 does not say whose it is, and
goes to the first token.

## Erasure

A test searched Chromium 156's profile for a marker after its record was deleted:

| Value | After the deletion |
|---|---|
| 300 kB of bytes | Gone at once: it was a file of its own |
| 1 kB of bytes | Still in LevelDB's log after 6 s |
| A `Blob` of either size | Still on disk after 6 s, while the page held a handle. A durable write took 4.0 ms instead of 1.2 ms |

The first guess, to store chunks as blobs, therefore depends on the garbage collector. Deleting a
whole IndexedDB database does erase it, so the replica has one of its own. In Node.js it is plain
files, and in Java a SQLite file, which [a full disk and damage](full-and-damaged-stores.md) need too.

The server reports a revocation after the verdicts of each request. Erasing at the first report
would have ended the sync with the later batches not uploaded, so the session continues until the
outbox is empty.

## What remains

- A revoked subject's own transactions stay on the device, since a reinstated rep can retry them.
- Deleting a file does not overwrite flash memory.
