# Attachments

A rep photographs a shelf or collects a signature, offline. The only way was Base64 in a text of up to 1 MiB. That text went through the
Raft log, reached every subscriber, and held up the orders behind it in the outbox. [Attachments](../docs/apps/attachments.md) is the contract.

The constraints: a sync without attachments must cost nothing more, SDKs of 0.3.0 must download such a field, a hash must give no access,
and an erasure must remove the content everywhere. The options below were compared on paper, and only the chosen ones were built.

## The value

| Option | Why not |
|---|---|
| A new kind of `Value` | An earlier SDK reads it as absent, and then observes the wrong value in a `set` or a delete. The packed node format, rules, indexes, the mirror, the importer and the checker each need a case |
| A text with the hash, and one object for each hash | Whoever knows a hash writes it into a field of their own, and downloads. An erasure needs a count of references, which the commit would have to keep |
| A text with a random secret | A rep who has lost a territory still has its values, and so its photos |
| A text with the hash, and an object for each field that holds it | Every copy must copy or link the object: a redirected retry, a forwarded `set`, a revert, a renamed field. The content can still be on its device then |
| **A text with the hash and the node and field that it was attached to** | Chosen |

The content belongs to that field, as the target of a reference has its own grants. Nothing in `commit`, `download`, `shard` or `tree` has changed.
The price is that equal content in two fields is stored twice, and that erasing an application's copy of the value leaves the content.

A retry or a merge can put the value on another node. The manifest names the transaction, whose stored redirects give the other node, so its readers may download too. Only the author or an
administrator can retry, so nobody else can make such a redirect.

## Who may upload

Content first and the transaction second would never leave a value without content. But the orders behind it would wait, and the server would store bytes that no grant
or rule had judged. So the transaction goes first, and an upload names it. It is accepted if that stored transaction, or its committed retry, writes the value. That one rule covers grants,
the inbox, and uploads after an erasure, which redacts the transaction.

The first idea was to accept an upload if the field has the value now. That fails for refused work, and for a photo that is replaced before it is sent, which the history still shows.

## Parts

A node that collects the parts on its disk loses them with the node, and ties the device to it. Parts of a fixed size suit either a fast link or a weak one.
So each request becomes one immutable object that is named by its range, and the device sizes the parts. The listing of those objects is the state of the upload.
The last request reads them back, checks the hash, and writes a manifest. They are not rewritten into larger ones, which would double the writes. A small attachment is only its manifest.

The check runs on after its request has answered. Otherwise a slow store would make every attempt time out and start again.

`sync` sends no content. With the content in `sync`, a program with one thread would wait for its whole timeout before it could save the next order.

## Erasure

An object's name has the node, a hash of the field, and the timestamp of the verdict. An erasure covers exactly the writes up to its `through`, so it decides by the name alone.

- The first design had the transaction's base in the value instead. A live device syncs right after the removal, so its next photo has a base between the erasure's `timestamp` and `through`.
  It would have been deleted, or a photo that committed in that interval would have stayed.
- One manifest for each value would lose data: the same bytes, attached again after an erasure, would find the old manifest, which the sweep then deletes. So each verdict has its own objects.
- An upload asks for erasures again after each write, because the sweep can have listed the directory just before.
- A refused order below an erased account names a node that has never existed, so no erasure lists it. Such an upload leaves a marker, and each erasure checks the markers against the stored transactions.
- A copy from a backup first checked only the named node, and would have brought the content of such dismissed work back. It now checks the transaction too.

## On the device

The TypeScript store writes the chunks in the same batch as the outbox entry. The Java store writes files first and the entry second, and the next open deletes files without an entry.
Its main database stays small, because the repair of a damaged page reads all of that file.

An entry is retained as long as its attachment, so the existing exchange of redacted entries tells the device what to delete, with no new message. The content stays until the backups are newer
than its upload, because a restore from a directory loses the later uploads. Downloads are not cached, so no other device has anything to erase.

## Admission

The first version limited only the parts that use the store at a time. But a body holds request memory while it arrives, so a few thousand tablets on slow links would have got the syncs `OVERLOADED`.
The bodies of attachments now have a sixteenth of that memory, and none is accepted while a sync waits. They also have their own threads for the object store.

## Measurements

[Performance](earlier-figures.md#attachments) has the times of each interface, from the packages, with the TypeScript store as it was before SQLite. The trials below ran on a busy machine
with three nodes, and prove no gain. Each download was compared with its file.

| Trial | Result |
|---|---|
| The same script with SeaweedFS as the S3 store, 100 MiB, three runs | Upload 4.2 to 4.4 s and download 2.0 to 2.1 s in Java; 3.3 to 4.0 s and 0.9 to 1.1 s with curl |
| The console in Chromium, three runs each of 10 KB, 3 MB and 100 MiB | Upload 0.4 to 0.9 s, 0.6 to 1.2 s and 10.4 to 11.9 s; download 0.06 to 0.13 s, 0.2 to 0.4 s and 3.1 s |
| 20 orders on a link of 1 Mbit/s, alone and beside an upload of 100 MiB | Median 45 and 59 ms, maximum 61 and 83 ms. The proxy shares the link fairly. One with a deep buffer would add its queue |
| 200 KB at 100 kbit/s, with each connection cut after 30 KB | 91 s and 613 KB on the wire at first; 26 s and 289 KB after the changes below. The link needs 16 s |
| The serving node is killed after 40 MB of 100 MiB | 2.8 s in all, and 1 MiB was sent twice |
| 150 devices upload 3 MB each to one node with a heap of 512 MB | 5.4 s, with one `OVERLOADED` |
| The TypeScript SDK of 0.3.0 downloads 153 such fields, overwrites one and deletes a node with another | It reads the text, and the transaction commits |

The weak link was slow for two reasons, which were changed together. A part grew again right after each success, so about every other one failed. It now keeps its size for eight parts after a failure.
And the TypeScript SDK took a long request without a reply for an overloaded node, and waited five times as long as it had taken.

Not measured: a storm of syncs with attachments behind it, TLS, a tablet, and a backup with millions of attachments, which lists each node's directory.

## A model's review

A model that had not written the code used the npm package and the server's jars outside the checkout, on three nodes, once for each case.
Empty, oversized and wrongly typed content was refused. A copied value gave no access. The content survived a refusal with a retry by the office or the rep,
an `ensure` that joined another, a kill of all nodes during an upload of 100 MiB, and a restore from the archive. Five kinds of erasure left no object.

| Finding | Cause and fix |
|---|---|
| After a reverted delete and a move to another territory, the new rep saw the value and got `NOT_AUTHORIZED`. A merge's copy of an ensured node had the same fault | Both copy the value to a node with another ID, and only the named node's position counted. A download now follows those copies, with the links that erasures use. A survivor that existed before its merge gets no fields, and so no access |
| A killed node's temporary files in the archive's directory escaped an erasure | They lay hidden beside their objects, and could have archived pages too. They are now in the top directory, where each erasure and each run of the retention deletes all of them. A running write repeats itself, so no age has to be guessed |

## Not built

- Deleting content that no retained version or backup names. It needs a scan of all history, and of every restorable cut.
- A cache of downloads on the device, thumbnails, and media types.
