# Checks of the promises on real processes

## The storage layout, leases and failure detection of 0.4.0, at a766255a and later

This is a model's check. The model wrote none of the code, except for the fix in [nested partitions](lock-budget.md#nested-partitions). It used the
[independent recorder and checker](../experiments/promise-review/README.md) with TLS, rules, the archive and a retention of 20 s, on one very busy machine, so the load was only 30 to 75 transactions a second.
A fault came every few seconds: a kill of one node or all, a stop, a pause, a partition in one or both directions, a cut link, an empty or old disk, a split, or a clock offset under libfaketime.

Further clients of the JSON API, which are not in the repository, checked these at the same time, each request on a random node:

- A tree, listing, history, query and feed directly after an own commit, and past snapshots again.
- A constant sum across shards, and that concurrent moves form no cycle.
- That a verdict and a read follow the path of that moment, while a grandparent moves between an open, a sealed and an unreadable subtree.
- That new rules and token endings hold once their request has returned.

| Run | Verdicts in the feed | Result |
|---|---|---|
| Five nodes, 170 s | 4,901 | No violation. A deep delete made queries fail for 76 s, and then reads by path for 12 s, until all nodes were killed. Both are fixed |
| Three nodes and the SDK of 0.3.0, killed under load with prepared attempts and one lagging node, and upgraded. Three starts were killed once a shard began to convert its tree | 9,140 | No violation. A backup of 0.3.0 under load, restored by 0.4.0, equals the model, and 2,000 resends got their verdicts |
| Four nodes, 200 s, also with steps of all clocks | 12,602 | No violation |
| Nine nodes with five replicas of the shared shards, 170 s | 12,692 | No violation |
| `simulate` with 504 devices, reassignments in the storm, and five faults of leaders | | No violation in 27,016 transactions |
| `bench/check-upgrade` from 0.3.0, with 60 MB of CSV | | Passed. A first run failed because an interrupted `cluster start` had left a node running, which is now a known issue |

An earlier run had no feed to check, because its archive directory was missing.

A test had once read one of two nodes. A page ends after 1 s: under these faults, 3 of 606 first pages were short. Each had taken over 1 s, and its token returned the rest.

Not checked: a saturated cluster, power loss, S3, the TypeScript SDK, withdrawn grants of offline devices, and a restore from the archive.

## The archive and restores, at c400c124

This is a model's check. The model wrote none of the code, except for the fix in 0049403c. Its own scripts recorded the clients' requests and replies,
and compared them with the tree, the feed and each device's view. Each run had three nodes with TLS and rules, and three or four Java devices.

| Run | Result |
|---|---|
| Kills, pauses and splits, then the cluster destroyed under load and restored, twice; before and after the fix | All JSON transactions, imports, revocations and delivered events were there. 1,427 and 1,470 orders, each once, with correct sums |
| An idle device after those restores | It downloaded 15 to 22 kB, and its scope has over 110 kB. Two of twelve syncs of busy devices downloaded everything; their cursors were not compared with the cut |
| `--at`, `--except`, `--test`, an interrupted restore, a damaged and a missing segment, a missing and a wrong key, a missing directory, the old cluster restarted | As documented |
| **An empty mount point, and then the archive again** | **No restore reached commits with `archived: true`.** [Fixed](archive.md#wrong-guesses) |
| A plain backup, the server's retries, and bulk actions with dry runs | As documented |
| One dead node and a clean reboot; a lost majority with an archive, and with `cluster salvage` | No order was lost or doubled |
| 0.3.0 with queued work upgraded, the archive turned on and restored, and a backup of 0.3.0 restored | All 1,062 orders, each once |

Not checked: S3, a real network file system, the TypeScript SDK, the console, retention, long outages, `SUCCESSOR_CONFLICT`, and a large fleet.

## The new data path, at 7dbfd1b8

This is a model's review. The reviewing model wrote none of the code under review, except for the fixes below. After c3e09b0,
storage, uploads, downloads and the peer connections were replaced. The simulation runs on one thread and a simulated disk, so this
check aimed at races and at real files. It found no violation in the data path, and four faults in the [rules](../docs/concepts/rules.md).

### The promises

| Source | Promise | Check |
|---|---|---|
| Brief 1 | A transaction is durable, atomic and applied once | The feed has exactly the sent transactions, and their effects are the sent operations. Every sum is part of the digests below |
| Brief 1, back office | A resend returns the same verdict | A tenth of the JSON transactions are resent at once, 2,000 at the end, and 2,000 after the restore |
| Brief 2 | A snapshot is the tree of its timestamp, or `HISTORY_PRUNED` | Its digest equals the model's. Timestamps of the last 40 s are read repeatedly, so across faults and the horizon |
| Brief 3 | Only a true conflict refuses, and the refusal names it | An order of a live account commits, as does an edit of the value seen. The cause is an earlier commit |
| Concepts | Nothing unseen is overwritten or deleted; a fallback runs only if its bound breaks | Against the values that the client had read, and the model's counter |
| Brief 4 | A replica is the snapshot at its watermark, which covers own and acknowledged commits | The digest of each subscribed path after each sync, and the times of the acknowledgements |
| Brief 5, replication | A lost majority, a power loss or an empty disk loses and reorders nothing | All of the above, under those faults |
| Back office | The feed has each verdict once and in order; a history has each version | Against the verdicts that clients received, and the model |
| Backup | A backup is one snapshot with its verdicts | It is taken under load and restored into 2 shards. The whole tree must equal the model at its timestamp |
| Scaling, clocks | All of these hold through splits and a wrong clock | Three splits are requested in each run |

### Method

[The recorder and the checker](../experiments/promise-review/README.md) are in Python, and share no code with the product or the simulator.
The model replays the feed's effects, so the steps of a `mergeWithChildren` are checked only against the reads.

Four nodes hold three replicas, with TLS, a retention of 10 s and 64 MiB of storage memory. Five or ten devices and eight JSON clients insert orders
with bounded additions, edit, move, rename, delete and merge. Others reprice up to 2,500 products at once, and read the past. The devices change their
subscriptions and reset their caches, and a subscribed territory is renamed and renamed back. The smallest cache that a node accepts is 64 MiB, which
this tree does not fill. So the runs on one machine used a build whose only change was to accept 3 MiB.

| Commit | Machines, seconds | Faults | Verdicts | Below the last horizon | Replicas | Snapshots | Violations |
|---|---|---|---|---|---|---|---|
| c6637d47 | One, 300 | 10 kills, 9 pauses, an empty disk, 2 splits, a restore | 23,600 | 19,293 | 8,070 | 10,829 | 0 |
| c6637d47 | Five, 330 | Kills and pauses, a partition, clock jumps, power loss of all nodes and then an empty disk, 2 splits | 14,351 | 10,007 | 6,018 | 5,532 | 0 |
| e87cd96b | Five, 300 | 12 kills, 7 pauses, a one-way partition, power loss of all nodes, 2 splits, a restore | 29,266 | 18,645 | 12,294 | 9,586 | 0 |
| **7dbfd1b8** | One, 420 | 22 kills, 6 pauses, an empty disk, 2 splits, a restore | 25,728 | 17,774 | 9,114 | 11,075 | 0 |
| **7dbfd1b8** | Five, 420 | 22 kills, 8 pauses, an empty disk, a partition and a one-way one, clocks at +3 h and -1 h, power loss of all nodes and later of one, 2 splits, a restore | 33,954 | 31,386 | 15,978 | 9,318 | 0 |

Errors of the harness:

- The first two rows first had 6 and 1 reports, all for a repeated merge. [Validation](../docs/concepts/validation.md) lets it commit without a change. The checker now accepts
  exactly that case, and the same records were checked again. No second model has checked that change.
- In the second row, the power loss emptied the configuration files, which the harness had copied without an fsync. The nodes were down for
  4 minutes, and the backup failed.
- In two earlier runs, JSON clients stopped early on the reply for an absent node. Their 35,235 verdicts had no violation.

### The check can fail

`forge.py` plants 17 errors in a record, and each is reported. Three bugs planted in the server also show that the load crosses the
thresholds of the new storage, with the smallest regular cache:

| Planted bug | Wrong snapshots | Wrong replicas |
|---|---|---|
| A pack omits field versions of 900 bytes or more | 2,150 | 520 |
| A load skips one record after the checkpoint | 65 | 68 |
| The index of a partition that outgrows 512 KiB omits a fifth of its field versions | 81 | 0 |

### Findings

The four faults came from reading the rules' code. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| After the office renamed a price list, offline orders that had copied from it were violations | The source's value was read at the pin, but its ancestors at the commit. Both now count at the pin | `RuleScriptTest.copyCommitsAfterItsPriceListWasRenamed` |
| After a draft list was renamed to the source's path, its earlier prices were valid copies | The same | `copyOfADraftIsAViolationAfterItsPriceListWasPublished` |
| Moving an ancestor put a node at a path with `"sealed": true` | That move is a violation, on the server and in both SDKs | `moveOfAnAncestorPutsNoNodeAtASealedPath`, `conformance/rules.json` |
| With `version` 2147483647 in `/.rules`, `rules set` reported success and installed nothing | A stored version far above the installed one is ignored | `RulesTest.editedVersionDoesNotKeepNewRulesFromBeingInstalled` |

Left alone, and now documented: the feed lists a repeated delete or merge among the effects. Until the first `rules set`, a token that may write `/` can
write `/.rules`, which changes no rule.

Reading found no fault in the partition logs and their caches, pruning against readers, the reused write buffers, the order of a backup's
pages, the scans that follow a commit, idle groups, or the changes to the log's writes. Seven forged histories did not fool the
two last changes to the simulator's checker; they are in `ForgedExcuseTest`.

### Not checked

- High load. The runs had about 40 to 100 verdicts a second and up to 42,000 nodes, so they reach no backlog, few batched attempts and few flushes.
- Copysets and clusters of more than four nodes, drains, old or corrupt disks, and a majority of wrong clocks.
- Devices after a restore, retries and dismissals, references, subscriptions with a depth, access control, diffs, live updates and the TypeScript SDK.
- Rules under load, and the cost of the fix for copies. No second model has reviewed the fixes.
- Whether a refused move, delete or merge had to be refused, and whether the named cause is the right one of several.
- The code of the worker pool, the peer connections and the upload parser was run, but not read.
- The nodes' logs from before a power loss, which can drop them. No client received `INTERNAL`.

## The earlier check, after 9282ed7

This is a model's review. The reviewing model wrote none of the code. It recorded what clients sent and
received while node processes failed, and aimed at what changed after commit 9282ed7.

### The promises

| Source | Promise | Checked by |
|---|---|---|
| Brief 1 | An acknowledged transaction is durable, atomic and applied once | Checker; separately, a counter must equal the number of committed orders |
| Brief 1, semantics | A resend returns the same verdict for ever | Old and undecided transactions are resent to random nodes throughout. At the end all nodes are killed, and every transaction is resent |
| Brief 2 | History is serializable, and a snapshot is exactly the tree of its timestamp | Checker, on every replica and read |
| Brief 3 | A refusal names a committed, unseen operation that does not commute; faults produce no verdict | Checker; every order must commit |
| Brief 4, semantics | A sync leaves exactly the snapshot of a watermark that never decreases and covers what was acknowledged; a download resumes | Checker; ten readers of a price list, with dropped links and cache resets |
| Brief 5, replication | A lost majority, or an empty or old disk, loses and reorders nothing | Checker; the disk is replaced while a second node is down |
| Brief, retention | History in use is not pruned | Retention is 1 s, and pruning advanced in every run |
| Security | No download, diff or feed shows a node outside the grants | Checker and `OfficeAuditor`. A public and a secret price list share one partition, and products move between them |
| Scaling | All of these hold while shards split and replicas move | A split, or a drain that is cancelled after 0.7 s, is requested before each fault |
| Back office | The feed has each verdict once and in order; diffs and histories agree with snapshots | `FeedFollower`, `OfficeAuditor` |
| Back office | An idempotency key returns the same verdict for ever, also after the upgrade and a restore | JSON additions, each resent and entered into the history |
| Operations | A node that warms up replicates, votes and answers | Runs with a warm-up of 15 s after every start |
| Changelog | This release opens the data and backups of 9282ed7 | The upgrade runs |
| Backup | A backup is one snapshot with its verdicts, and devices resend the rest once | A restore into 3 nodes and 2 shards: the tree is compared node by node, before and after a resend of all that the backup holds. The reps then sync while all nodes are killed, and the orders are counted |

### Method

The harness extends `FaultTestBase` and the load of `CombinedFaultTest`: four nodes, three replicas,
64 MiB of storage memory, twelve reps, a clerk, three devices with random operations and a bulk writer.
A further device reprices, inserts, deletes, moves and renames 6,000 products. The harness is not in the
repository, because it needs a build of the previous release, minutes and 6 GB of heap.

Each ten faults are one of each kind: kill one node, two or all; kill all and clear their sync markers;
SIGSTOP; isolate one node or two; drop one node's outgoing messages; an empty disk; an old disk.

An upgrade run begins on 9282ed7, which also writes the backup. After three faults, the proxy drops the
`Finish` messages, and all nodes are killed with attempts prepared. They start again on the new code.

| Run | Code | Faults | Commits | Resent verdicts | Replicas | Shared pages: fetched, patched, revalidated | Result |
|---|---|---|---|---|---|---|---|
| Upgrade, seed 11, new SDK | 00a07e1 | 10 | 18,644 | 44,564 | 5,406 | 652, 24, 154 | **2 violations**, by the old server; see below |
| Upgrade, seed 11, SDK of 9282ed7 | 46947c4 | 10 | 16,661 | 27,293 | 4,138 | 891, 25, 233 | No violation; restore not checked |
| The same, with more heap | 46947c4 | 10 | 16,565 | 40,742 | 5,572 | 459, 37, 195 | No violation; restore correct |
| Warm-up, seed 12 | 00a07e1 | 20 | 32,024 | 69,225 | 9,842 | 1,682, 188, 563 | No violation; restore not checked |
| Warm-up, seed 12 | 46947c4 | 10 | 13,242 | 35,084 | 3,869 | 687, 27, 235 | No violation; restore correct |
| `nomadtree simulate`, 412 devices; 100,000 prices, all changed overnight and 30,000 in the storm | 46947c4 | 3 kills, 1 pause | 23,530 | 0 | 961 | Not counted | No violation |

In the two runs without a checked restore, the harness itself ran out of heap during that step. Their
records were complete, and were checked afterwards. Two of three earlier rehearsals failed through errors
of the harness: a wrong JSON key, and a comparison of `valid_to` values that lie after the backup.

### The check can fail

| Planted error | Detected as |
|---|---|
| In a record: one resent verdict's timestamp; one replica's digest; a secret node in a public download | One violation each |
| `KeyFilter` omits 2% of the hashes that it loads | A committed transaction got a second verdict, after the first kill |
| `FieldScanner` omits the first field of each patch | 23 wrong replicas |

### Findings

- **The backup page promised too much.** It said that orders commit after a restore in whatever order
  devices return. In each restore, 0.5% to 2.6% of all orders became `invalid` with `NOT_AUTHORIZED`. All
  were on the one account that the clerk keeps moving: the move into the rep's grants was lost with the
  restore, and the clerk had not synced. The server has no evidence of that authorization, so the verdict
  is right. [The page](../docs/operations/backup.md#what-devices-do) now says so.
- **The two violations** were verdicts of the 9282ed7 server, seconds before the upgrade. It ignores the
  new SDK's `Reference.is_copy`, so two calls of `mergeWithChildren` were invalid. The changelog lists
  this fault, and says that its fix needs the new server. The later upgrade runs use the released SDK, as
  a real upgrade does, with the same seed and checks. No second model has checked that change.
- Left alone: a request to split shard 6 got "shard_id=6 must be from 1 to 7", probably because that shard
  was still being split off. A node that starts under load can drop a connection with the warning "Failed
  to register an accepted channel"; the client retries.

### Not checked

- Real power loss, torn or corrupt files, full disks and clock jumps. The zero-filled log files met only
  `kill -9`, which keeps the page cache.
- TLS, revocation, live updates, retries and dismissals, added nodes, and the TypeScript SDK.
- An ID filter that exceeds its memory or is released when idle; a shared page that its leader has lost
  (that counter stayed at 0); compactions beyond those of a few hundred megabytes.
- The history after a restore, because the checker covers one epoch. Waits and rates.
