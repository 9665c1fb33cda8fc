# A seeded scenario for replaced archives

Scripts had shown promotions and replays that exited with 0 and lacked archived commits, each after one particular change of the store. `ArchiveScenario.runWithChanges` draws such changes at random.

| Question | Choice |
|---|---|
| What counts as archived? | The timestamp up to which a node lets the feed deliver, which its replies use too. An emptying or a rollback voids the confirmations up to the newest manifest at that moment. A move voids none |
| When do standbys run? | After the epoch, on recorded snapshots of each location. A standby only reads the archive, so it need not share the source's simulation |
| How is a refusal judged? | A snapshot that the cluster has confirmed since the last change must verify and restore. Without that rule, a command that always refuses would pass |

The last rule found [a round that covered a lost segment](bugs/round-covers-lost-segment.md). The simulation has no `ArchiveLocations`, so the scenario writes the marker of a restarted node itself. It has no attachments and no erasures.

## With a rule removed

Seeds 1 to 40, each of which passed with all rules:

| Removed | Failing seeds |
|---|---|
| The check for the marker of a move | 29 |
| The standby's two checks, for a gap and for the timestamps of its manifests | 1. Most standbys then still miss a manifest or a segment |
| The replay's check for a gap | 0. The scenario drops no queue, and after its changes the replay also misses a segment |

Because of the second result, most standbys now begin before the first change and end after the last.

## Runs

The goal was 50,000 fresh seeds. The shared machine allowed about 3,600, on three builds, each before the last changes of the server.

| Seeds | Failures |
|---|---|
| 1 to 492 | 4 with the lost segment |
| 1,000,001 to 1,000,754, after its fix | None |
| 2,000,001 to 2,002,389 | 4 in the scenario itself: two drew a cut from no verdicts, and two restarted a broken node without end |

No seed showed a success that lacked an archived commit.
