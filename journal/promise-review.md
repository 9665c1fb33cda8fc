# Check of the promises on real processes, after 9282ed7

This is a model's review. The reviewing model wrote none of the code. It recorded what clients sent and
received while node processes failed, and aimed at what changed after commit 9282ed7.

## The promises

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

## Method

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

## The check can fail

| Planted error | Detected as |
|---|---|
| In a record: one resent verdict's timestamp; one replica's digest; a secret node in a public download | One violation each |
| `KeyFilter` omits 2% of the hashes that it loads | A committed transaction got a second verdict, after the first kill |
| `FieldScanner` omits the first field of each patch | 23 wrong replicas |

## Findings

- **The backup page promised too much.** It said that orders commit after a restore in whatever order
  devices return. In each restore, 0.5% to 2.6% of all orders became `invalid` with `NOT_AUTHORIZED`. All
  were on the one account that the clerk keeps moving: the move into the rep's grants was lost with the
  restore, and the clerk had not synced. The server has no evidence of that authorization, so the verdict
  is right. [The page](../docs/backup.md#what-devices-do) now says so.
- **The two violations** were verdicts of the 9282ed7 server, seconds before the upgrade. It ignores the
  new SDK's `Reference.is_copy`, so two calls of `mergeWithChildren` were invalid. The changelog lists
  this fault, and says that its fix needs the new server. The later upgrade runs use the released SDK, as
  a real upgrade does, with the same seed and checks. No second model has checked that change.
- Left alone: a request to split shard 6 got "shard_id=6 must be from 1 to 7", probably because that shard
  was still being split off. A node that starts under load can drop a connection with the warning "Failed
  to register an accepted channel"; the client retries.

## Not checked

- Real power loss, torn or corrupt files, full disks and clock jumps. The zero-filled log files met only
  `kill -9`, which keeps the page cache.
- TLS, revocation, live updates, retries and dismissals, added nodes, and the TypeScript SDK.
- An ID filter that exceeds its memory or is released when idle; a shared page that its leader has lost
  (that counter stayed at 0); compactions beyond those of a few hundred megabytes.
- The history after a restore, because the checker covers one epoch. Waits and rates.
