# Erasure

[The manual](../docs/office/erasure.md) has the contract. This entry has the choices, and what the tests found.

A report that says "erased" while a copy remains is a false statement to the person who asked, and is worse than no command. So each kind of copy is
pending until a step has removed it, and what the cluster cannot reach is listed.

## Options

| Option | For | Against |
|---|---|---|
| A key for each partition, destroyed by the erasure | Old files and backups need no rewrite | `--fields` needs a key for each field. A stored transaction spans partitions and lives on another shard. The keys need backups of their own, which then need the rewrite. Devices hold plain text |
| Delete, and wait for pruning and the archive's retention | No new mechanism | Failed transactions, names and last versions are never pruned |
| **Remove at once, rewrite in the background** | Exact for fields. An ordinary sync pays one comparison | Each kind of copy needs its rewrite, and a proof |

Only the last was built.

## The steps

`Eraser` runs them on the root's leader. Each is idempotent and stores its progress.

| Step | Removes the copy in | Class |
|---|---|---|
| An ordinary transaction | The current tree, replicas, indexes, the mirror | `Remover` |
| Install the erasure on each shard | Work that arrives later | `UploadFilter` |
| A logged rewrite | Partition records, and the stored transactions of all shards | `Sweeper`, `RecordRedactor`, `ChunkRedactor` |
| A purge on each node | RocksDB files, write buffers, the Raft log, caches | `ClusterPurge`, `NodePurger`, `FilePurger` |
| An exchange at the end of a sync | A device's outbox, indexes and files | `ErasureExchange` |
| A last scan, which only reads | What was in flight. A find starts the rewrite again | `Sweeper` |
| Retention, or `expire-archive` | The archive | `ErasureArchive` |

An erasure has two timestamps. `timestamp` is the removal, and `through` is when every shard knew of it. Work between them can have passed unredacted, so the rewrite covers it.

## Six rules

Models that tested release 0.4.0 wrote 39 scripts against erasures. They have six causes, and each has one rule. The rules were written before the code.

| | Rule | Enforced by |
|---|---|---|
| 1 | **Members come from the present.** A node outside the target is a member only while it has ended and its *successor* is a member: the copy that a revert made of it, or else the survivor of the merge that ended it last. The question is asked again at `through`. Content that a live copy has stays. Seals are checked on the last path of every member, and not through the removal, which can be empty | `MemberCollector`, `MemberTree`, `ErasureChecks` |
| 2 | **No log entry costs more than its size.** The leader computes each step of a rewrite on a bulk thread, and logs the changed keys. Between two steps every read is right. A shard stores its progress, and one erasure's failure is its own | `PartitionRewriter`, `Sweeper`, `ErasureErrors` |
| 3 | **Redaction removes an operand, and nothing else.** An erased operation keeps its kind, node and field. It is authorized and forwarded like the original, writes nothing, and consents to nothing. An erased guard is false. A name that a grant has still matches that grant | `TransactionRedactor`, `FieldGuards`, `Replayer`, `GrantedNames` |
| 4 | **The feed reads what a commit wrote.** It never decides anything again on a history that an erasure can have changed | `CommittedMerges` |
| 5 | **A value is as old as its origin.** A transaction that copies values, as a retry or a revert does, is late work if their source precedes the erasure, whatever its own base. That holds for the node after forwarding, and after the erasure has closed | `UploadFilter` and `WorkOrigins`, for retries and for work below a closed erasure |
| 6 | **`erased` is proved.** Every copy that the product itself makes has a link to its source, and the search follows each kind of link. What it cannot follow or delete stays pending, or is listed | `MergedPairs`, `WorkOrigins`, `DuplicateFinder` |

Rule 6 adds kinds of links, and rule 1 filters whatever they find. So a new link cannot reach a live node. Rule 3 gives rule 5 one thing to do at the commit: treat the operation as erased.

### What rules 3, 5 and 6 mean in the remaining cases

These were also written before their code.

| Rule | Case | Rejected |
|---|---|---|
| 3 | **An erased source confirms any copy of earlier work.** A `copyOf` rule still needs the source to be live, readable and at a matching path, in which an erased name matches any name. Earlier work has a first attempt whose base is below `through` | A hash of the value, which confirms guesses. Keeping the value until all devices have synced, which delays `history` for weeks |
| 5 | **The home shard decides whether a copy is late.** A retry is late unless its author read a redacted attempt, and no attempt was redacted for a node to which the retry is redirected. A revert names the erasures that its plan has waited for, and fails if the shard has another | Redacting the revert: it creates a deleted node again under a new ID, which is no member |
| 5 | **Work that reopens an erasure is logged before its verdict is sent,** on its home shard, which reports it until a sweep has passed it | Waiting for the root in the sync |
| 6 | **A failed attempt's node also stands for the node to which its last retry was redirected.** A dismissal loses its business key with the work that it dismisses | The redirects of all attempts: a redirect that a later one has corrected would erase another customer's value |
| 6 | **A tombstone is the proof of a merge.** Each shard reads all its tombstones once, and the report lists each duplicate that the search from the survivor has not found | Making it a member then: its seals and its descendants were not checked |
| 6 | **What the cluster cannot delete or wait for is listed:** a bucket's versions, and the stores whose records a restore has lost | Deleting versions, which are the operator's protection against a compromised cluster. Inventing device records, which carry pins and grants |
| 5 | **A restore that loses the delete keeps its effect on late work.** Earlier work that had not committed cannot put a node below an erased one | Repeating the delete: at the cut the subtree can hold accounts that were moved out later, and resent orders need their parents |

## A rewrite in steps

Release 0.4.0 logged the erasure, and each replica rewrote whole partitions and dropped their indexes while it applied that entry.

| Option | Why not |
|---|---|
| The same entry for a range of timestamps | It still has to drop the index, and a large account is unreadable until the folds have rebuilt it |
| Build new segments beside the old ones, and swap the head | Merges of segments would have to wait, and a new leader would have to find the orphans |
| **Rewrite records, and then each segment's entries, as updates of the partition** | Chosen. Pruning already logs such updates, so replicas need nothing new |

The hard part is that a name is in the key of an edge. If the segment that adds an edge has the new name, and the one that removes it has the old, the child is back, and a rep's insert finds its name taken.
The other order has the same fault. So a first pass copies each removal to the new name, and a second renames the entries, oldest first. `PartitionRewriterTest` lists the children after every step.

## What was dropped from the first design

| Designed | Built | Why |
|---|---|---|
| A new operation, with a marker in each partition | An ordinary transaction, and a list on each shard | Validation, downloads, the feed and SDK 0.3.0 need no change, and rules apply |
| A value kind `erased` | No value. Reads of the past add a mark | Every consumer of values would have had to learn the kind |
| A mask on each read until the rewrite | None. The report lists `history` as pending | It would be on the path of every read |
| Redacting the archive in place | Expiry | A rewritten segment can no longer be verified, and a bug would damage the only backup. The price is the restores to before the erasure |
| Each SDK redacts its outbox | The server redacts it, and sends it back | One implementation |
| Only devices that carried the subtree purge | All do | The server does not know what a device once carried. The price is one rewrite of each store for each batch of erasures |
| Dropping a redacted transaction's hash | It stays, and the manual says so | A resend is redacted before it is compared. Whoever can read a node's disk can still test a guess of a whole transaction |

## What the tests found

`ErasureFilesTest` searches raw bytes, zstd frames, table entries, the decrypted archive and the devices' stores. Each search is first shown to find the value.

- RocksDB's `MANIFEST` kept the boundary keys of deleted tables, and an index key holds a value. The manifest now rolls on each edit.
- The cluster map's store has no shard, and at first blocked every purge.
- A `TransactionRecord` in `SyncRequest` made the message recursive, which overflowed the stack of `ObjectCounter`. Only the process test saw it.
- A merge leaves no pointer from the survivor to its duplicate, so the duplicate of a pruned merge is unknown. The report lists such merges.
- `VACUUM` would destroy an unreadable page from which a lost order can still be recovered. Such a store stays pending.
- The checker expected a late guard on an erased value to be refused for a conflict, in 12 of 200 seeds. The server says `GUARD_FALSE_AT_BASE`, because the rewritten
  history shows no change. The manual now says so. A refusal that names the erasure would be clearer.
- The JSON API stopped calling `NodeCore.read`, and lost the marks. `ErasureApiTest` caught it.
- From reading only: LevelDB does not rewrite its last level in a manual compaction, so the TypeScript store forces an overlap and compacts twice.

## A test with markers

The checker takes an erasure's members from the server, so it cannot notice a missed link. In `ErasureScenario` each value, name and business key is a unique text, and `MarkerLedger` knows its owner from the requests alone.

- After the revert of a merge, late work can reach either account. Their markers must be gone only once both are erased, and a comparison of the live tree protects the other one meanwhile.
- It found [one bug](bugs/second-erasure-denies-field.md). The other links had been fixed before it ran.
- It also found a copy that stays, in 1 of 500 seeds. A rep edits a field twice, both edits are refused, and only the first is redirected to an account that is then erased. The second still has the first value as what it observed.
  The scenario first avoided such work. [The queue links the two](bugs/erasure-misses-observed-value.md), so it no longer does.
- It accepts that a revert gets `UNAVAILABLE` while a last check has begun another rewrite. A model's review kept that: the manual says so, and the revert commits nothing.
- Without the link of a dismissal, 3 of 12 seeds failed. Without that of a redirect, none did, so half of the erasures now choose an account that has received work. Then 4 of 24 failed.
- A seed takes about 1.3 s of CPU.

## Names in a subscription

A model's test on a cluster subscribed one device to `/west/NAME`, erased that account, and synced after the rewrite. The device kept the account with its values, and the report counted it as done.
A delta resolves the previous scope by name at the device's watermark, where the name no longer existed. All earlier tests had subscribed to `/`.

| Option | Result |
|---|---|
| Every device downloads its whole scope after an erasure of a subtree | Right, but one erasure would cost 30,000 whole downloads |
| Compare with the anchors in the cursor | Misses exclusions, and has to be repeated for a changed scope |
| **The shard refuses a delta that misses a previous name in a partition with a later erasure** | `ErasedNames`. The download starts again as after pruning. A path that never existed there costs a needless whole download |

The feed had the same cause: a reader of `/west/NAME` got no delete. `ErasedPaths` now applies the same rule.

| Option for the feed | Result |
|---|---|
| Show the end of any erased node that can have had the name | Shows a sibling's transactions to a reader without a grant on it |
| Keep a hash of each erased name | Anyone with the files could confirm a guess |
| Node IDs in the cursor | A reader that starts with `from` has none, and the cursor would need a signature |
| The error alone | A replay of an account that was created late could never pass a sibling's erasure |
| **The error, and a bit in the cursor that says that the reader holds nothing** | A needless error costs one request, and loses no event |

The mirror checks with each batch that its top node existed.
It also missed an erasure that a restore had repeated, which has no transaction, if its cursor was below the cut. It now copies a snapshot in each new epoch.

## Cost

One run each, on a machine whose load was about 300, so the times are upper bounds.

| What | Result |
|---|---|
| An ordinary sync, in a cluster without erasures: a CPU profile of `bench/measure-sync --devices 3000` | At most 9 of 13,076 samples, mostly the parsing of `ErasureState`. No comparison of two builds was run |
| A subtree of 101 nodes in a tree of 505,002, on 3 nodes and 3 shards, without devices | History and files within 5 s of the command. `expire-archive` took 4 s more |
| A field in an account with 750,000 orders, on 3 default nodes, at a load of 140 | History and files in 52 s, without an election. Another rep's slowest sync took 0.2 s |

Not measured: a sync whose base is below an erasure, a device's rewrite, and a cluster of production size.

## Open

- A pass scans all stored transactions and compacts all files. A list of transactions by node, and compaction of ranges, would make it proportional to the erasure.
- In Chromium, a search found the outbox's values in the log of IndexedDB, and three attempts to force a compaction failed.
  [The records are now encrypted](browser-erasure.md) under a key that the purge replaces. Other browsers were not searched.
- A standby cluster keeps the values until it is promoted or replaced. The report only says so.
- `diff` shows no mark for an erased value.
- Rule 6 lists a duplicate from before 0.3.0, a bucket's versions and the stores that a restore has lost, and removes none of them.
- `ErasureScenario` has no attachments, no pruning, no faults within a request, and restores that lose only the reps' work and erasures.
