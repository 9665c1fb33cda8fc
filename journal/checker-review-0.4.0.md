# A model's review of the checker, the boundaries and the changed tests of 0.4.0

A model that had written none of this code read the changes since 0.3.0 (`6f69a246`), and forged histories against the checker.

## The checker's commits

None of the seven holds server code.

| Commit | What it accepts in addition | Contract |
|---|---|---|
| `da43be70` | Claims, stamps and the server's retries replace receipts | Changed before, in `3bfda4b4` and `5f7dcb00` |
| `fe34df1b` | Other causes, unobserved writes, and the verdicts of operations without a hash | `02ad3f31`. Its stricter grant below a survivor preceded the sentence in security.md |
| `e35c586d` | Three more reasons to wait | `84e846ea` |
| `21e6c720` | A forwarded insert stays in the displayed view when a merge copies its parent | Unchanged. It corrects the checker's model of the view. Its script asserts the commit, but not what the device displays |
| `4ea54d3f` | A delete without a hash discards what its transaction placed. A write at or below the cut is no successor | The first is in `e7d16f68`. The second came after the checker, in `89d3eccc`, whose message does not mention it. It is sound, since the work's own history had those writes |
| `fc00334a` | A merge waits for successors below its survivors. A retry of resolved work inherits nothing | `89d3eccc` |
| `1a5d2cb6` | An `ensure` passes an `insert` of its node. A resend waits for a reopened node | `c9481cfa` |

## Forgeries

The checker accepted 8 of 11. All are in `ForgedRecoveryTest`, and it now reports each.

| Kind | Forgery | Before | Why |
|---|---|---|---|
| Lost order | A pending order waits, a second restore loses that verdict, and the device never resends it | Accepted | Only lost commits had to be resent |
| Doubled order | The server and a person both retry it | Reported | |
| Doubled order | A commit in the backup commits again | Reported | |
| Silent overwrite | The server's retry of a move observes the newer parent, and undoes another's move | Accepted | Both comparisons with the waiting attempt left out observed node IDs |
| Dropped fallback | A device that sends claims omits one | Accepted | It counted as an earlier SDK |
| Needless wait | `BASE_LOST` without a reason | Reported | |
| Wrong cause | Waiting work names the write that it had observed | Accepted | Any write of an involved fact passed |
| Leak | A conflict with a successor has an arbitrary found value | Accepted | The check skipped such verdicts |
| Leak | A refusal has a found value outside the read grants | Accepted | Only the value was compared |
| Leak | A waiting verdict lists a redirect | Accepted | Only `NODE_REDIRECTED` had its list checked |
| Leak | A refusal lists a redirect that it has not missed | Accepted | The same |

Wrong guesses, which the seeds exposed:

- Waiting work does not name the cause of the contract's five steps: 66 conflict seeds failed that rule. The server names the newest change by any chain, and the contract leaves it open.
- The newest change of a failed fact alone failed 4 of 1,900 seeds, each of which named a merge that had ended another node of the guard.
- A `refused` verdict with a claim is not waiting, so its resend needs no claim (restore seeds 207 and 348).

The order of the server's retries stays unchecked. A prerequisite can commit between two retries of one pass, so a history does not show that an order was wrong.

With all changes, the server passed these seeds from 1 on: 1,000 of `conflict`, 400 of `reorder`, 300 each of `resend`, `rules` and `full`, 40 of `archive`, 6 of `orders`, and 399 of 400 of `restore`.

Restore seed 375 fails for a reason that the changes do not touch, and is open. A delete from an epoch that the cluster has not stored waits with `UNSEEN_CHANGE`. For the
server's retry that epoch shares nothing, so a write from before its cut counts as a successor, and the retry gets `SUCCESSOR_CONFLICT`. The work waits for a person, and nothing is lost.

## Boundaries

[Guarantees](../docs/concepts/guarantees.md) states each once, and each report exists in the code.

| Case | The argument | Report |
|---|---|---|
| A refund of a waiting order that is entered again | Holds | `LaterWritesCommand` |
| An old copy with its memory, or a majority on old disks | Holds for what is not archived | The stop in `ArchiveFenceScriptTest` |
| An edit of hidden or uncarried data | Holds only given promise 3. The server sees the difference, but has no commit to name | `unobserved_indexes` |
| A byte changed before checksums | Holds | `getUnverifiedTransactions`, in both SDKs |
| A save with an unknown outcome | Holds | `SaveOutcomeUnknownException` and `SaveOutcomeUnknownError` |
| A subtotal that resembles data | Holds | `TotalRowDetector.reportImportedSums`, `--expect-rows` |
| Labels of a pruned request | Holds | `unknownLabels` |
| A clock step during a full stop | Holds without an archive. An object store's dates could show the step, and are not compared. The page now says so | `cluster status`, `ClockExchange` |
| An unreadable page survives an erasure | Holds | `hasPendingErasure`, `resetCache({ force: true })` |
| An upload-only device keeps a grant | Holds. The alert fires only once the base is a week old, which the page now says | `OldGrantDetector` |

The page also still had the former package, module and command of the fault tests.

## Corrections to the scripts

| Patch | Result |
|---|---|
| `consumers.patch` | As strict. It reads the same position through its cursor |
| `lost-majority.patch` | The assertions are unchanged. `/v1/salvage` needs the key in any case, so the two `k6_*` scripts now test the ended token on three routes instead of four |
| `office-requests.patch` | The two `stalled_link_*` scripts were weaker. They fetched the sequence during the stall, so that request met the stall in place of the change. They now fetch it before |

## Fault tests

The move to `integration-tests` changed no limit, timeout, workload or seed, and `DiskFaultTest` gained a test. The tests of a class now run one at a time, and nodes get `-XX:ActiveProcessorCount=4`.

Two new scenarios were loosened after failures:

- `LostMajorityScenarioTest`, after seed 946, accepts `FAILED_BEFORE_RESTORE` with a claim. Clause 5 of the rule justifies that, and each order must still be in the tree or the inbox exactly once.
  It also accepted that after the first loss, which nothing justifies. It no longer does.
- `RandomRebootsTest`, after seed 22151, accepts a group that waits for good. The documents did not justify that. Only node 1 has lost data in that seed, and node 3 has the longest log, but the new voter 4 still counts as
  incomplete. Waiting is safe by the rejoin rule, but one lost disk during a move then needs a restore. It is now a [known issue](../docs/known-issues.md). The likely fix is to promote a replica only after it has saved its catch-up.

Reading `VoucherHolder`, `VoucherIssuer` and `RejoinProtocol` gave no counterexample to the argument for [vouching](lost-majority.md#vouching). The cases were a later run after an admission, a full round or a matching marker, and delayed requests and answers.
Three of its rules still have no test that fails without them.
