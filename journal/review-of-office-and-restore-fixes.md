# A model's review of the office and restore fixes

A model that had written none of this code read the changes of the checker and of existing tests since `37b2a14d`, and the arguments that a bug cannot be fixed.

## The checker's commits

None holds server code, and the contract changed first or already allowed it.

| Commit | Subject | Contract |
|---|---|---|
| `d4a7f2d3`, `d6635239` | A resend's erased guard keeps its outcome | `1c878d5c`, `9cde5443` |
| `6d20d6db`, `4958cfd2` | Equal edits, claimed targets, a refusal through a copy | `52e93e20`, `9c60d377` |
| `266530bb` | A survivor that lacks the name | Unchanged: clause 3 |
| `c066b012` | Displayed values, and the cause of an erased guard | `e4cff42b` |
| `e93f3d91` | Copies of an own merge. Read only | `86b498a4` |
| `eeaae9ed` | It only reports more | Unchanged |
| `dc67a136` | The measured clock bound. Read only: a start uses the lower bound, and a verdict or erasure the upper one | Unchanged |

## Forgeries

| Subject | Forgery | Before |
|---|---|---|
| Displayed values | A delete discards the server's result of an own `add`, `max` or `min`, or the value at the base, in place of the view's | Reported |
| | It discards a field that a failed `add` was to write, another name or parent, or the revert of an own move or rename | Reported |
| Equal edits | The value is from an `add`, a `max`, new work, the same store, or an edit that the author had seen | Reported |
| Claimed targets | Work commits beside a rival, or waits without one | Reported |
| Lost views | Work behind a commit that a copy got refused is not recovered | Reported |
| Erased guards | A resend changes its fallback, or work without a first commit passes | Reported |
| | A late guard names no write | **Accepted**, by an alternative verdict that the contract had lost. It is removed |

## Fresh seeds of `ErasureSimulationTest`

CI runs 8 seeds of `judgesLateWorkAsRedacted`. Without that alternative, 15 of the seeds 410000001 to 410001000 failed.
The checker lacked the rule that a late `add` on an erased duplicate reaches the survivor, and went on past step 1 for an erased guard. The server [blamed failed own work](bugs/erased-guard-depends-on-failed-work.md). With these fixed, five fail.
Each is a failure whose named cause differs from the expected one, and none is a wrong commit.

| Seed | Difference |
|---|---|
| 410000143, 410000149 | The refusal names another write. They also fail at `fdbf8279`. Not diagnosed |
| 410000767 | A `NODE_ENDED` names a merge, and the checker expects another ending. Not diagnosed |
| 410000835 | An erased guard names nothing. The checker counts the delete of its ensured node as a write of the field |
| 410000922 | A dependent verdict's error differs from its predecessor's. Not diagnosed |

## Wrong answers that the contract allows

| Case | Test, marked as expected to fail |
|---|---|
| After a restore, forwarded work lands on a name's former holder if the new holder was moved in from another parent, and that move returns later | `ForwardedResendScriptTest.followsAnEarlierMoveOfANewHolderIntoTheSurvivor` |
| Work that never committed passes its erased guard, if it waited in a restored cluster whose clocks were behind its base, and a second restore loses that verdict. The checker has the server's criterion, so it would accept that | `RecoveredWorkTest.workThatWaitedWithATimestampBelowItsBaseHasNoOutcomes`, which shows only the claim; the rest is by reading |

## Changed tests

No test is missing, and each changed expectation follows a change of the contract. `ArchiveLocationTest` now waits for the first base before it moves or empties the archive.
`access.patch` had lowered a script's 40 kills to 15, and has 40 again. That script no longer shows that a kill has hit the window; `RuleInstallationScriptTest` does.
The other new tests that use processes or browsers were read for races, and not run.

## Arguments that no fix exists

| Argument | Result |
|---|---|
| [A revert's sums](bugs/back-office-open-answers.md) | Holds, unless rules declare the sums. The other two cases there are open, as it says |
| [A former archive](bugs/former-archive-looks-idle.md), [a missing mount](bugs/start-without-mount.md), [a shard that is down](bugs/read-timestamp-misses-other-shards.md), [a lost transaction's attachment](bugs/attachment-of-lost-transaction-stays-pending.md) | Hold |
| [A deleted base](bugs/deleted-base-noticed-late.md) | Holds for some window. The minute is a choice |
| [A lost reply](bugs/lost-reply-commits-behind-later-work.md) | Holds only for today's verdicts. Open |
| [Work that waits](bugs/work-waits-without-a-conflict.md) | Holds for the `expect` and for pending work. Open for resent deletes and merges |
| [A cut cell](bugs/import-takes-cut-cell.md) | Holds for missing rows, split integers and subtotals. Open for a cut last cell |
| [A salvage of 0.3.0](bugs/salvage-replays-whole-history.md) | Holds for the cut. Open for the pins |

## Sentences that only weaken a promise

`guarantees.md` got none. `limits.md` got two: a transaction that exceeds the heap stays pending with all later ones, and each page of a history scans the names of all written fields.
These of `erasure.md` describe open bugs:

- A former field name must be given once its `renamedTo` rule is removed.
- A request without a reply can leave a delete without a report.
- A late `add` misses the survivor of an ensured duplicate, or after a restore.
- Only the first retry keeps a new value for the target of a redirect.
- A resend by an SDK before 0.4.0 loses the outcome of an erased guard.
- A restore to before a merge brings back the erased names and fields of its copied or combined descendants.
