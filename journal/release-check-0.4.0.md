# The check of release 0.4.0

This is a model's check. The model wrote none of the product. It asked whether the promises hold **at saturation**, with every feature on,
since [the earlier checks](promise-review.md) ran at 30 to 500 verdicts a second. All runs shared a busy machine, so their rates are no measurements.

## The promises, and what checks each

`bench/check-faults` runs two storms of 3,020 devices on four nodes, with TLS, rules, the archive, four indexes, a feed consumer and the mirror. 192 syncs are always in progress.
Every few seconds it kills, stops or pauses a node, kills all, cuts a link, cuts a node off from its peers while clients still reach it, or restarts one with an old or an empty disk.
Some devices lose replies, return from a backup of their store, or race a copy of it. The office reprices, reassigns, merges and deletes meanwhile.

| Source | Promise | Check |
|---|---|---|
| Promise 1 | A commit is durable, atomic and applied once, however often it is resent | The simulator's checker |
| Promise 2 | History is serializable, and a snapshot is the tree of its timestamp | The same, with reads of the past |
| Promise 3 | Only a true conflict refuses, and the refusal names it | The same: it computes each verdict |
| Promise 4 | A replica is the snapshot at its watermark, which covers all that was acknowledged before the sync | The same, for every sync |
| Promise 5, replication | A lost majority, and an old or empty disk, lose and reorder nothing. A paused or isolated leader serves nothing stale | The same, under those faults |
| Concepts | No order is dropped: each commits, or is in the inbox with its bytes. No bound breaks, and nothing unseen is overwritten | The simulator's audit and checker |
| Security | A device downloads nothing outside its grants, and its orders commit after a reassignment | The checker |
| Feed | It has every verdict, in order | The simulator's consumer, and the mirror's tables |
| Rules | A violation never commits, and its resend gets the same verdict | Probes on random nodes during the faults |
| Indexes | A query is exact at one snapshot, in the order of value and ID | Probes during the faults against a read of their timestamp. Whole indexes against exports of three timestamps, and one again with each node down |
| Mirror | Its tables hold whole commits, also after a crash of either side | Two dumps from mid-storm and a final one, each against an export at its cursor. The mirror is killed repeatedly |
| Archive | A restore keeps all that was archived | The cluster is destroyed and restored into other shards. The exports must be equal |
| Operations | No load or fault ends a node | The exit of each process |
| Formats, changelog | Stored data of every release opens whole, also if the upgrade is killed. Earlier SDKs keep working | `bench/check-release`, `check-upgrade` and `list-removed-api` |
| Installation | The demo passes in a clone, and from the package | Both were run |

Only the test suite and the earlier checks cover the other promises: pruning, splits, backups under load, erasure, attachments, revert, the standby, S3, resends after a restore that loses archived work, token endings and OIDC, live updates,
queries on a device, the importer's input, the console, drains, wrong clocks, power loss, full disks, and browsers.

The comparisons of the indexes and the mirror share no code with the product. Each run also plants eleven errors in a correct record, and fails unless all are reported:
a missing, repeated or foreign item, a wrong value and a wrong parent in each, and a wrong order in an index.

## Results

| Commit | Faults | Commits | Replicas | Rows of the mirror | Matches of the indexes | Violations |
|---|---|---|---|---|---|---|
| 6b1635b0 | 29 | 312,045 | 9,811 | 631,215 | 375,571 | 0 |
| 133a46d0 | 29 | 312,327 | 9,839 | 550,389 | 328,641 | 1: the mirror exited; see below |
| f303ab59 | 16 | 310,989 | 9,807 | 1,029,609 | 531,314 | 0 |
| **a484c070** | 16 | 316,616 | 9,839 | 1,068,699 | 546,016 | 0 |

The nodes were saturated because they were short of CPU: with the faults, the last storms of those two runs completed 48 and 84 syncs a second. A race that needs the rate of idle cores can have been missed.

What went wrong in the check itself:

- An earlier run ended because a device refused its own work: an amended total was negative. The rep's first amendment had been refused, and the second had committed a total that
  included it, with `unobservedIndexes`. That is the [contract](../docs/concepts/validation.md), so the simulator now validates the total, and the modeling page names the case.
- Another compared an export's empty name with the mirror's NULL. Its 309,292 commits under 65 faults had no violation in the simulator's checker.
- A mirror that was killed every 30 s finished no batch in five minutes of overload, so the first row's dumps from mid-storm show the tree before the storm. It is now killed after two commits.
- In the second row, a mirror was started while the cluster was unreachable for 30 s, and exited. It is designed to, which its page had left out. The check now restarts a mirror that has not yet committed.

## Earlier releases

The test suite opens a fixture of each format. It kills no upgrade of a node, and its outboxes are small. `bench/check-release` runs each release's own build instead.
It kills the nodes as they start, and three times in the conversion of a shard. It kills the first open of each store at ten points.

| Release | Data directory | Backup | Java store | TypeScript store | Result |
|---|---|---|---|---|---|
| e065259 | 1 | | 1 | | Passed |
| 9282ed7 | 2 | 1 | 1 | 1 | Passed |
| f144a83 | 3 | 2 | 1 | 1 | Passed |
| 6cee6fea | 4 | 3 | 2 | 2 | Passed |
| 6f69a246 | 5 | 4 | 3 | 3 | Passed |

All five ran at 9b679517 with 2,000 orders in each outbox, and the last three again at f303ab59 with 1,000. `bench/check-upgrade` from 0.3.0 passed at 133a46d0, with 30 MB of CSV.
The TypeScript stores were directories. Only the test suite upgrades a store in a browser.

At 9b679517, `bench/list-removed-api` found two changes since 0.3.0 without a step in the changelog: the package of `DiscardedFacts`, and two properties of a resolution. It now has both.

## Packages, old bugs and stress

| Check | Commit | Result |
|---|---|---|
| `demo` in a fresh clone, and from the distribution outside a checkout; a save with the installed npm package | 02ceea52 | Passed. All say 0.4.0 |
| The 12 scripts of `deployment`, `routing` and `verdicts`, with the [corrections](../experiments/script-corrections/README.md) | f303ab59 | All pass |
| 58 scripts of `access`, `download`, `field`, `office`, `review`, `sdk` and `tree` | d3f5e7fa | All pass |
| 9 scripts of `restore` and `backup` | f303ab59 | All pass. The rest of those and of `review`, and `cluster`, `history`, `import`, `known` and `stores`, did not run |
| The stress scripts `scale` (12 nodes, 48 shards), and at 20 syncs a second `regions` and `faults nodes` | 6b1635b0 | No node ended, and no violation |
| `faults majority`, which pauses two of twelve nodes | f303ab59 | The same |

## Reviews of changed checks

| Change | Method | Judgment |
|---|---|---|
| The checker orders machines by measured bounds (2c6939c8) | 240,000 events of eight threads, with randomly delayed readings: each lay within its bounds. In real histories, one process's syncs and uploads were forged to begin 3 s later, which gave 12 and 45 violations, whole and in parts | As strict, or stricter. On an overloaded machine the bounds of a verdict were up to 350 ms apart, although the printed mean was 10 ms |
| The checker ignores a delete's `coverage` in a retry (0a7812c7) | Reading | It only matches a retry's operations with the original's. No expected verdict reads that field, so a server that trusts a wrong one is reported |
| `MemoryBudgetScriptTest` moves one text off its home shard (e9f9fae9) | Without the uploads' reservation, the test counts 13 segments, and allows 3 | As strict. Without the move it counts 4, because one segment is half the size and rightly reserves half |
| `ArchiveChecker` decodes shared fields (ccbbe15e) | Reading | It compares the same verdicts, and now also fails if a decision lacks a shared record. As before, only restores check the values |
| A migrated store in Chromium stays pending in an erasure (9b679517) | The new test fails if the store does not report its copy. Chromium's sources were not read again | The argument holds as far as the [measurements](browser-erasure.md) go, and the report errs toward pending. The test does not assert that the cursor has kept the value, so its last search can be vacuous |
| `FullDiskTest` accepts a start on a full disk (e7f4dd90, 6c0aede1) | Reading | Together as strict: the restarted node must stop at its next write, log the cause, and quarantine nothing |
| `RestoreScenario` excuses withdrawn corrections (08da1d29) | Reading | A restore that loses the timeline has no return to excuse anything, so it still fails |
| `ArchiveScenario` selects no cut before the last base once there are two (2bbce592) | Reading | It follows the contract, which lets the archive prune that log. As before, a run with a backup horizon selects no cut between the last two bases |
