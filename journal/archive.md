# The write side of the archive, and the output gate

A backup was a day old, so tablets were the redo log, and imports, JSON transactions and revocations had none. The plan was: queue each
decision in the replicated store, upload it in segments, close timestamps with manifests, and let replies wait. It came from reading the code. This file has
what changed when it was built. [archive-restore.md](archive-restore.md) has the read side.

## Changes to the plan

| Plan | Built | Why |
|---|---|---|
| A segment is named by its first and last position, so duplicates are harmless | By its first position only, and created if absent. A leader that finds one compares timestamps with its queue, and adopts it | Two leaders cut the queue at different positions, so readers would meet overlaps, and an erasure would have to find every copy. The comparison also detects a stale copy that has passed the manifest's position with other commits, which a comparison of positions misses |
| A manifest lists its segments | It has each shard's next position | The queue is truncated before the manifest exists, so a new leader would need a stored list. Now one damaged manifest loses nothing |
| Archive the `Decision` | `ArchiveEntries` takes its chunk, partition writes, resolutions and device record, as bytes | The home writes are store keys, most of them indexes. The layout of the store is about to change |
| The root's leader starts a round if a queue is not empty | A shard with entries asks for a round, with the request that a waiting reply uses | Polling would cost an idle cluster messages |
| The feed's fence suffices | It also awaits the last append with a timestamp | Revocations and other settings are no attempts. `Leadership.append` gives them a timestamp, as it does a decision that only moves a pin |
| A reply waits for its verdict's timestamp | It probes all shards, and waits for their clocks | One wrapper covers transactions, repeats, settings and imports, and no handler can forget it. It costs a round of probes, and a repeat forces a round |
| After 5 s a reply is sent | Only the first ones wait 5 s. Later ones wait 0.1 s until the archive answers | A sequential client would make one request in 5 s for a whole outage |
| At the limit, "a new base is required" | Until that base exists, replies have `archived: false` and the feed waits | Manifests go on, but no restore reaches them, so `true` would be wrong. The same holds after turning the archive on |
| A shard behind the manifest stops | All shards stop | The others have taken part in its lost commits |
| Nothing | A header with a random cluster ID and archive ID | Without the first, a second cluster could write a segment at a position that the live one has not reached, and so stop it. The second shows an emptied archive, and a directory that is not shared |
| Nothing | A missing `archive` in node.json keeps the queue. Only `none` ends it | During a rolling restart, or with one stale file, a leader would drop entries |

`archived` is absent without an archive. With `false` there, the commands could not tell an outage from a choice, and would warn at every write.

Segments are not compressed. The chunk already is, as are large blocks, and the budget is CPU.

## Wrong guesses

- Reading the header every 10 s seemed enough to notice an emptied archive. Once base backups forced rounds, a test showed a manifest for segments that
  were gone, with `archived: true` in between. Each round then read the header, in parallel with its fences.
- The header does not reveal a copy of the archive, which is how an operator moves one: copy it, and switch the nodes one by one. Manifests would cover segments that only the original has.
  A round now reads its last manifest instead, and `SegmentVerifier` reads the segments around each change of leader. A missing one raises `complete_after`. Hashing the location into
  the archive ID would be shorter, but nodes that mount one directory under two paths could then never archive.
- A reply first got `archived: false` at once while a base was needed, and the feed an empty page. So a consumer found nothing directly after the restore of a
  small backup, whose base takes a second. Both now wait for the base like for a manifest.
- 300 random seeds did not notice a fence without `awaitRunningAttempts`: a simulated evaluation takes at most 0.2 ms. `coversACommitThatIsStillEvaluatedWhenTheRoundBegins`
  delays it, and fails without that wait. The seeds do catch a fence without `ReadGate.admit`.
- 13 of 4,000 seeds reported missing segments or manifests. A majority of the clocks had jumped by days, so the retention had deleted them. The check now reads deleted objects too.
- The tests on old copies of all disks first stopped at Raft's own check, probably because messages of the newer state were still in flight. They now wait before the restart.

## Pacing

A waiting reply starts a round at once. A tight feed consumer or gated syncs would then run rounds back to back, with an object for each shard in each.
So an urgent round starts 1 ms after the previous one for each entry of that, and at most 50 ms. One sequential client does not notice, and a busy cluster writes at most 20 manifests a second.

MEASUREMENTS
