# Review of the release against its promises

This is a model's review. The reviewing model wrote none of the code under review: all that followed
commit e065259. The deterministic simulation runs neither real threads, RocksDB nor the back office,
so the review concentrated on those.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| Brief | An acknowledged transaction is durable, atomic and applied once | Checker |
| Brief | History is serializable, and a snapshot is exactly the tree of its timestamp | Checker, on every replica and read |
| Brief | A refusal names a committed, unseen operation that does not commute | Checker |
| Brief | A sync covers the device's commits and all up to its watermark | Checker |
| Brief | A lost majority delays commits, and neither loses nor reorders them | Checker; kills of all nodes |
| Brief | An order without a true conflict commits | The load asserts it for each order |
| Brief | History in use is not pruned | Any `HISTORY_PRUNED` fails the run; retention is 1 s |
| Scaling | All of these hold while nodes are added and drained and shards split | The same run |
| Back office | The feed has each verdict once, in order, and adds none before a returned cursor | `FeedFollower`, against the verdicts that devices received |
| Back office | A cursor is valid on every node, through leader changes and splits; a consumer keeps its history | Each request goes to the next node |
| Back office | A diff has exactly the nodes that differ, with their paths and fields | `OfficeAuditor`, against two checked snapshots |
| Back office | A history has every change of a node's fields | `OfficeAuditor` undoes it from one snapshot to the other |
| Security | No download, diff or feed shows a node outside the grants | Checker; the auditor uses a token for one subtree |
| Back office | A JSON transaction is idempotent, and resolves only readable paths | Reading |
| Live updates | A change in scope is notified, and no other | Reading |
| Backup | A backup is one snapshot, restores into any layout, and keeps feed cursors up to its timestamp | Reading; a new case in `RestoreTest` |
| TypeScript SDK | A saved transaction is durable, and only its verdict removes it | Reading; a new case in `store.test.ts` |
| Operations | A release opens earlier formats, and refuses later ones | `ReleasedFormatsTest` |

## Method

`CombinedFaultTest` runs node processes with 64 MiB of storage memory and 1 s of retention. Nine reps
place orders, a clerk moves an account, four devices make random operations of every kind, and one
uploads 500 KB a sync. Each round requests an added node, a split or a drain, and then kills one node,
pauses one for 1 to 4 s, or kills all. From seed 4 on, a fault can also empty one disk, or remove what
a reboot removes from all nodes.

| Run | Code | Rounds | Verdicts | Changes compared | Result |
|---|---|---|---|---|---|
| Seed 2 | 1081818 | 16 | 47,175 | 1,932 | No violation |
| Seed 1 | Before the rebase of c7b07c4 | 4 | 11,659 | 145 | No violation |
| Seed 3 | c7b07c4 | 24 | 69,290 | 2,832 | No violation; the stores that remained had ingested 288 files |
| Seed 4 | 794029d | 24 | 74,877 | 2,822 | No violation |
| Seed 1, as in CI | The code of 4a487af | 4 | 10,802 | 347 | No violation |
| Seed 5, after the fixes | a712274 | 28 | 107,918 | 5,294 | No violation |

A first run failed because the auditor read a wrong JSON key. In the run of seed 2, one consumer both
compared and checked delivery, and so lagged behind the commits in progress; later runs have a second
one that only reads.

## Findings

The runs found nothing. Reading found all of these. The regression tests of the first three, and that
of the consumer, fail when their fix is taken out.

| Fault | Fix |
|---|---|
| **After a restore, the feed and the transaction listings could skip verdicts.** Both read chunks in key order, which is verdict order only for the chunks of one shard. A restore into other ranges mixes those of several | A restore divides chunks to a bounded span, and `VerdictCursor` merges within it for both readers |
| **A browser could lose a saved transaction.** If the site's data was cleared during an upload and the user saved new work, the old verdicts overwrote the entries with the same sequence numbers | Verdicts are stored only if the home key is that of their upload |
| **A JSON transaction revealed names outside the grants.** Moving the ancestor of a readable path under another readable path made its other children resolvable | Only a node that is readable at the base takes its children along |
| **The previous release opened an upgraded directory**, without knowing its splits, moves and epochs | Format version 2. Version 1 is upgraded when it is opened |
| The peer protocol changed, and no page said that the upgrade cannot be a rolling one | [Upgrading](../docs/operations/operations.md#upgrading) |
| After a restore, acknowledging a cursor of the earlier epoch moved a consumer back | The cursor is stored with the current epoch |
| An exception other than `StorageException` in a background flush left its buffer frozen, and all stores could wait for that memory without end | Any failure fails the store. It has no test, because nothing can inject such an exception |

For the restore, one chunk for each transaction would have needed no merging, but compresses each
alone. For the format, raising the version only at the first split or restore would allow a downgrade
until then, but the first start already writes the metadata group and new lock modes.

Read without a finding: the write buffer with its cursors and budget, the tree's caches and change
tail, the `ENSURE` lock, the worker pool, the shared peer connection, snapshots, splits and trimming,
backup paging, and live updates. RocksDB's `external_sst_file_ingestion_job.cc`, in an earlier
version than ours, confirms that an
ingestion syncs the linked file and its directory, and removes the source link only afterwards, which
`RocksStore` allows for. The uses of SQLite, IndexedDB, Netty and MicroRaft were read without opening
their sources.

## Left alone

- Idempotency keys that others could take, and feed replies of gigabytes: fixed in the second review.
- A snapshot that is being sent keeps its write buffers in the heap, outside their budget.

## Not checked

- Power loss, I/O errors and full disks during an ingestion or a split; network partitions, TLS and
  clock jumps in the combined run.
- Backups, JSON transactions, live updates and the TypeScript SDK in the combined run. Each has fault
  tests of its own.
- The `author`, `transaction` and paths of a history, and the values in the feed's effects.
- The placement planner, membership changes inside Raft, import and export, and the console.

# Second review, after commit 9282ed7

This is also a model's review, by a model that wrote none of the code it read.

## Faults that had only been documented

| Fault | Options | Test |
|---|---|---|
| A feed reply exhausts the heap | Dividing an event would change the API, and refusing it would stop the feed for ever. Chosen: a page ends after 32 million characters of operations, a larger event is formatted while it is written, and every reply is written in parts. Paths count toward the pages of diffs and histories, conflicts toward those of listings, and replies reserve memory as downloads do. A device listing keeps 1,000 stores for each subject | `LargeReplyTest` reads three replies of 460 MB from a node with a heap of 384 MB; `AdmissionTest`, `DeviceListerTest` |
| Another subject takes the ID of an idempotency key | The cluster key as a secret would apply a resend twice after it is replaced. Probing further IDs still reveals used keys. Reserved home keys leave the nonce, and so the node IDs, open. Chosen: a secret in the root shard's state, which backups hold. A new request costs one more lookup, for the ID that the previous release would have given it | `OnlineTransactionTest`, `RestoreTest`, and a request decided by 9282ed7 in `ReleasedFormatsTest` |
| `mergeWithChildren` is invalid on a dangling reference | A device cannot tell an ended target from one that it does not carry, so dropping or pinning such references would damage valid ones. Chosen: the copy is marked, and the server stores it unchanged if its author has seen the target end. A first version also exempted unseen deletes and merges, against the refusal rules | `MergeScriptTest`, `conformance/local-view.json` |

Four older findings no longer hold. A foreign home key gives a subject nothing
([store-ownership.md](store-ownership.md)). Queued syncs time out, and stalled readers hold only download
permits (`SyncStreamTest`). A key that does not match its certificate stops the start
(`NettyTransportTest`).

## Libraries

Only the named parts were read, not whole libraries.

| Library | Read | Result |
|---|---|---|
| sqlite-jdbc 3.54.1.0 | `DB.execute`, `executeBatch`, `ensureAutoCommit`, `SQLiteConnection.open`, `setObject`; SQLite's page on sync flags | **Two faults.** `synchronous = FULL` uses a plain fsync on macOS, so `fullfsync` is now on; the test checks the setting only. And nothing synced a new store directory's entry in its parent; that has no test, because it needs a power loss. As we assume, the driver closes a statement after most errors, and its autocommit leaves an explicit `BEGIN` alone |
| MicroRaft 0.9 | The contracts of `RaftStore` and `RaftNodeExecutor`, `RaftNodeImpl.handle` and `tryAdvanceCommitIndex`, the handler of acks, `RaftLog.appendEntries`, `RaftNodeStatusAwareTask` | It logs and drops a handler's exceptions; our store's methods only queue work. We knowingly break two contracts: `flush` is replaced by the two rules of `RaftDriver`, and a stopped executor drops tasks |
| Netty 4.2.21, Vert.x 5.2.3 | `AbstractChannel.close`, `ChannelOutboundBuffer.addMessage`, the response's `handleClosed` | No mismatch. A failed connect fires no `channelInactive`, so `PeerLink` closes once. A message is queued before the writability event, so the re-entrant flush keeps the order. The sources of `netty-handler` were not available |
| RocksDB 11.8.1 | The Java API of `deleteFilesInRanges` and `getColumnFamilyOptionsFromProps`, against `RocksStore` and `RocksTuning` | No mismatch. The C++ source was not read again |
| IndexedDB | Excerpts of MDN on `IDBTransaction`, `commit()` and durability | No mismatch. No caller passes an empty key range or a count of 0 |

## Release checks

- In a fresh clone with an empty Maven repository, the README's demo passed after 115 s on a busy
  machine, and its device session and `deploy/build-release` worked.
- The archive lacked the journal and other linked files. The build now copies whatever a page links to.
- `systemd-analyze verify` (systemd 252) accepts the unit. It has still not run under systemd.
- Of 73 spellings of one CSV file, the importer of 9282ed7 misread none. It rejected 24, such as other
  date patterns and an unlisted column.
- `release-2.zip` has a backup and a device store written by 9282ed7. The browser store's format is
  that of its older fixture.
- CI ran the modules' tests one after another, and now runs eight groups side by side. The only run
  shared 16 cores with other work at a load average of 40 to 127, and its longest group, the fault tests,
  took 17 minutes. The goal of 10 minutes on 32 idle cores is not measured.

## Left alone

- The feed shows no path for an operation on a node more than 256 levels deep, because the paths of
  such a chain take quadratic space. A feed with `path` used to omit the operation; that is fixed.
- A removed node that is started again with an empty disk can found its old shard again if it has one
  replica; [Scaling](../docs/operations/scaling.md#limits) warns of it.
- One node's fields, and so one entry of a read, diff or history, have no total size limit.
