# A model's review of the tests that were loosened before 0.4.0

A model that had written none of these tests compared each with its contract. It then tightened three of them, and those changes have had no second review.

| Test | Contract | Judgment |
|---|---|---|
| `FullDiskTest` | A node with a full disk exits, and recovers once there is space | **Was still weaker, and is tightened.** It writes to the restarted node again. But its first step accepted any unhealthy status, and a later failed start could supply the log's message and the exit. So no running node had to exit. Now most of the full nodes must exit by themselves, each with that message. A start may still succeed on space that it frees, which the contract allows |
| `RandomRebootsTest` | A group recovers if one node loses data | As strict. `5d7c526a` removed the excuse, with the same timeout, and `MoveTest` has the case as a script |
| `LostMajorityScenarioTest` | Only work that was known as failed or waiting gets `FAILED_BEFORE_RESTORE` | **Was still weaker, and is tightened.** After a second loss it accepted that verdict for any order. Now the order must have waited after the first |
| `RestoreScenario` | Each transaction has one verdict, which its device knows | As strict. It excuses only verdicts that equal a retry of the server in the history, which the checker judges. Those count in the check for duplicates too |
| The checker, `24c35533` | Another store that retried the work gets the first attempt as `resolved_by` | It accepts only that exact commit, without an author or a dismissal, and only if another store has retried it. It does not check which store gets the resolution. What it accepts is true for any store |
| The checker, `41ae50c4` | Waiting work names its successor, unless that is pruned | A little wider: the name may be absent whenever the device's pin can have ended, because a history does not have the horizon. A wrong name, another device's pin and a commit are still reported (`ForgedSuccessorTest`). Left as it is |
| `FailoverTest`, `d6e0793c` | A leader is replaced after 400 ms of silence | As strict. It keeps a leader through 390 ms from its last message, at 61 phases of the heartbeats. The former 1.4 s belonged to the former timeout |
| `bench/check-upgrade`, `d6e0793c` | An upgrade and a restore keep the export | As strict. Only the header's timestamp may differ, and it may not fall. Its fixed width makes the comparison of strings right |
| The mirror's exit in `bench/faults/check.py` | A following mirror exits only if the cluster is unavailable at its start | It needs exit code 1 and that message as the first output, which the mirror gives only before it has reached the cluster. **One gap is left:** the check does not confirm that a fault was active then. A mirror that gives up on a healthy cluster passes, unless it never commits |
| `SimulateCommandTest` | The final audit reads every node | **Was weaker, and is tightened.** It replays all histories on one model, and each node that is live at the end must be in a read after the last commit. Without one territory's reads, it lists only nodes of that territory |

## The margin of `RoundTripScriptTest`

With 12 other sellers, a third of the syncs take a fourth round trip, and the test fails if half of them do. [The earlier estimate](last-changes-review-0.4.0.md#the-round-trips-of-a-sync) of 0.1% failures at 101 samples assumed independent samples.
An unrelated change shifts the simulation's random numbers, so the review drew 0 to 17 extra numbers before the script, with the same seed and settings:

| Case | Runs | Syncs of 320 ms or more, among 101 | Among the first 10 |
|---|---|---|---|
| 12 sellers | 12 | 25% to 50%, with a mean of 37% | 50% to 90% |
| No seller | 6 | 8% to 27% | 50% to 100% |

**The margin was not safe:** one of the 12 runs was one sample from a failure. There are two causes. The first syncs after the script raises the latency are mostly slow, which weighs most in a short series.
And slow syncs come in series, so the share deviates by 6 points between runs, where independent samples would give 5.

That case now has 301 samples, with the same bound, and none is discarded. By those figures the share is then 34%, with a deviation of under 4 points, which is four deviations from the bound. That is an estimate: the shifted runs were not repeated at 301.

The result also depends on the settings that the script's seed draws first: caches of 2 MiB and the default log. Seed 2 draws 4 KiB and the small log, and all its 404 syncs took over 320 ms.
No change of the product can shift those draws, but a new draw before them in `SimulatedCluster` would.

[Guarantees](../docs/concepts/guarantees.md) still said five round trips for this test, and now says three.
