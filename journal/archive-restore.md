# Base backups and the restore from an archive

## The problem

A backup was a day old, so devices were the redo log, and imports, JSON transactions and revocations had none. This file covers the archive's
store, its bases and reading it back. The first design came from reading the code.
The sections say where we left it.

## The object store

| Question | Options | Choice |
|---|---|---|
| Which key | One derived from `cluster.key`; a key of its own | `archive.key`. Operators rotate `cluster.key`, which would have made the older objects unreadable |
| Cipher | AES-GCM with random nonces; Tink; a key for each object | The JDK's AES-GCM under the HMAC of a 32-byte salt. Random nonces allow 2^32 objects for a key that is never rotated. Tink was not tried |
| Listing | By prefix with a start key; one directory level | One level. A file system would have to read and sort everything for each page of a flat listing |
| A missing top directory | Create it; fail | Fail. An unmounted share would look like an empty archive |
| S3 client | AWS SDK; MinIO's (not tried) | The AWS SDK on the JDK's `HttpURLConnection`. Its defaults read profiles and ask the instance metadata service, so endpoint, region, credentials, defaults mode and proxy are all explicit |

On SeaweedFS 4.18:

- A listing has directories whose last object was deleted. `S3ObjectStore` asks for one key below each.
- The first test took 185 s. We guessed at the client's handling of a 412, and were wrong: `curl` got it in 2 ms. A new server refuses writes for 13 s
  while its master warms up, and 16 writers of one name took 16 s a round. The test now has 4 writers.

## Bases

The root's leader runs the `BackupWriter` of the `backup` command, and each shard puts its own pages, so no node relays them.

| Question | Choice |
|---|---|
| Resume or repeat | Streams continue across other shards' leader changes and splits. A new leader of the root repeats the base. Resuming needs a logged position for each stream. It matters once a base takes longer than a term, which we have not measured |
| Page names | Random, from the shard. With names from the driver, a late copy of a request could replace a page with one that ends at another key |
| Where the log starts | At the positions of a round before the first page. Pins are read before the base's timestamp is chosen, so a start by timestamp would lose a retirement in between |
| The earliest cut | A round after the last page. Settings have no versions and are read last, so a cut at the base's timestamp could have later rules |
| Holding the history | First the read lease of `backup`. It outlasts the base by one to two minutes, so a new cluster with a retention of 1 s pruned nothing, and `ConsumerBackupTest` failed. Now the scheduler limits the horizon, which the same leader plans |
| Does `backup` still count? | Not with an archive. Two copies in one day would make devices delete work that neither base holds, and one damaged segment would then lose orders |

A sync does no more work because of the bases. The first backup used to switch on two HMACs for each commit, and those are gone with the receipts.

The retention does not delete the lists of revocations within a live epoch. A digest can recur, so a delete would race with the next manifest. Each is a few kilobytes.

The checks that follow each write of a segment did not cover pages. An idle shard uploads no segment, so a leader whose mount was gone wrote its pages into the empty
mount point, and the base counted: after two such bases, devices and the retention would have dropped what no base held. `MisplacedPagesScriptTest` reproduced it, also with a copy of the archive,
which has the header. So the root's leader lists the pages before and after it writes the descriptor. A shard's own check of the header only keeps its pages off the wrong disk.

## Applying the log

- **Order.** The design merged manifest by manifest. After an outage one manifest covers gigabytes, so that is not bounded. A shard's entries are not sorted either.
  The check before the restore reads every segment anyway, so it notes the lowest timestamp of each MiB, and the merge loads a block when it reaches that.
- **`previous_value`.** The design said to ignore it. That would lose the value of a field that only its insert has written, which no version holds.
  `is_replayed` only stops `FieldWriter` from trusting the batch number, so a stored version wins where there is one.
- **Indexes.** The log has no `LogUpdate`s, so a busy partition would be one log of a day's records at its first read. `LogGrowth` stores the index during the replay.
- **Repeats.** Copied keys are idempotent, but a late page of the base would undo the log. Each shard stores the number of its last page.
- **Resolutions.** We first refused one whose transaction has no verdict. A model's review found that a waiting retry can precede its first attempt.
- **Revocations.** Taking the newest from the log means reading days of segments past the cut, and fails with a damaged one. Each manifest names the whole list instead.
- **A restored cluster without a base.** It acknowledges writes as archived at once, and its first base can take an hour. So a restore continues from the parent's base through both logs.
- **The seal.** It follows the checks of the new cluster, the key and the cut, because it cannot be undone. It names the new epoch, and a later restore seals that one too, also if it never wrote.

## Lost timestamps and consumers

| Case | Result |
|---|---|
| The old clocks were ahead | The new epoch begins above the archive's ceiling. The cluster can have run on for a while, so it adds a day if the new clocks are over 10 s behind. A directory has no ceiling, so that case remains a known issue |
| A restore by 0.2.0 or earlier | The lost range ends at the epoch's first verdict. That also rejects a few timestamps that were valid |
| A named consumer after an older and then a newer backup | Its reads are refused unless every restore went to a latest cut. The message has no position in the form that programs parse, so that one with a cursor uses that |
| An `epoch` beside each timestamp in requests | Built later. It helps only programs that send it, in a cluster without an archive, and [nothing else can](bugs/lost-base-accepted-by-transact.md) |

## Imports

- `--update` waited for every device after every restore, so one absent tablet could block it for 30 days. It no longer waits after a latest cut, and `--before-resends` is back for the rest.
- A batch's base is the commit timestamp of the wave before, which a replayed tail changes. A resumed import then got `ID_REUSED`. It now repeats a replayed batch with its stored base.

## Results

`ArchiveStormTest` with `-Dnomadtree.stormDevices=24 -Dnomadtree.stormOrders=4000`, on 12 cores of a machine with a load of 70 to 180, and a directory as the store.
Each run destroys the cluster twice. Its orders only insert and add, so it shows nothing about conflicts.

| Run | Orders | Resent or in the tail | Last of those after the cut | Waited |
|---|---|---|---|---|
| 1 | 9,930 | 30, 0 | 24 ms, 0 ms | 0 |
| 2 | 10,060 | 30, 20 | 45 ms, 27 ms | 0 |
| 3 | 9,520 | 11, 220 | 170 ms, 334 ms | 0 |

With 96 devices on a busy machine, one run had 22,440 orders. Its two restores lacked 26 ms and 0 ms, 31 orders were resent, and none waited.

The test first took the lag from the verdicts that syncs had returned, and measured 0 six times: an interrupted sync had not returned its verdicts. It now uses the claims.
Its first complete run lost an import, which did not yet wait for the archive.

`ArchiveScenario` passed 1,000 seeds with three restores each. Three mutations survived its first 25 seeds: trusting batch numbers, and applying a late page of the base or of the log.
Each has a script in `ArchiveRestoreScriptTest` now. The first needs a source whose batch numbers are above the target's from the first addition on.

Decryption ran at 35 to 52 MiB/s on one thread of that machine in a fresh JVM, probably because a call for each MiB never makes the JIT compile the cipher's intrinsics.
A restore reads everything twice, and applies one page of the log at a time. [The run at full size](where-the-time-goes.md) measured both, and moved the reading of a base to the nodes.
