# A model's review of the checker and the changed tests of 0.3.0

A model that had written none of this code forged histories against each commit that lets the checker accept more. It also
read the removed and altered lines of existing tests since 6cee6fea, up to 0614abcc.

## Forged histories

The forgeries are the tests `Forged*Test` of the checker's package.

| Commit | Forgeries | Result |
|---|---|---|
| 26e4c3a7, reverted fields | A value of only one of the two bases; a revert of an own set, addition or forwarded addition; a reopened node; a retry | All reported |
| 26e4c3a7, own paths | An ancestor that the chain did not place; a forwarded insert; a failed move; another device's move or child; a move before a download or verdict; a delete with a hash | All reported |
| 26e4c3a7, b29cb140, bc14e50c | The lower-ranked fact or child as the cause; an unrelated merge as the cause; no cause behind a related merge | All reported. b29cb140 also removes alternative verdicts |
| 78dacb4f | A commit of the hidden delete; a dependency of a displayed one | Reported |
| bd5e6701, cf865bff | Writes over a successor; forwarding through a later merge; grants of an unsigned resend | Reported |
| bd5e6701, cf865bff, bc6c8f60 | Wrong or missing redirects, namesakes, ended nodes, hashes and pending bases; an altered receipt; that of other work; an unsigned one with a hash | **17 cases passed.** A receipt could justify any discard and any grant |
| bc6c8f60, b086b42a | A merge with other namesakes; an outdated abbreviated hash | Reported |
| e11aba14 | A retry that commits a missing pin; a failure of a first attempt, of a resend, or over an ended target | All reported |
| 23520e63 | A commit over a repin, a failed own repin, or a pin between the backup and a lost base; needless refusals | Reported. **`HISTORY_PRUNED` of a replayed `expect` passed** |
| f2fa5313 | Grants from an unsigned resend, or from one above the lost base | Reported |
| f2fa5313 | A pinned base of changed work, of other work, never issued, or not the attempt's; a dropped receipt; unrelated former nodes | **8 cases passed** |
| 3a34d9c1 | An edit over a recomputed resend; a false claim to be superseded; a parent that no view showed | Reported. `Chain` now reads two lists of the verdict, but these are checked themselves |
| 1651cf6f | A resent delete over a later write of the current interval | Reported |
| 7ea34aa3 | A replay with another delta, bound or fallback | Reported |

All that passed are now reported, mostly by `ReceiptContentChecker`, `ReceiptProvenanceChecker` and `IssuedReceipts`.
A grant at a lost base was only possible, and is now certain, as in the contract.

To test the forgeries, 28 conditions of the checker up to e11aba14 were removed or changed one at a time. They detect 26.
The other two are implied by clause (a): that a reverted field's operation is not replayed, and that an own path is not forwarded.

## Can fbc91820 lose data?

No case was found. A reverted field has the value of both bases and no own write, so the view had it wherever it would have had an
unchanged one. An own path consists of positions that the author named last, and others' changes below it still fail clause (a).
`ConflictScenario`, changed so that 7 of 8 reps queue work of 0.1.0, passed 4,000 seeds. They had 43,980 such transactions,
and checked 56,946 operations of all devices against their views.

The test for "no download" compares bases, so it misses a download that ends at the same watermark. That could only turn an own move into
a skipped one, whose parent counts as shown anyway.

## Seeds

| Checker | `conflict` | `reorder` | `resend` | `restore` |
|---|---|---|---|---|
| With the checks of receipts | 5,000 | 2,500 | 600 | 750 |
| With those of pinned bases and former nodes | 3,000 | 1,000 | 400 | 450 |

Two failures were mistakes of the new checks, and are corrected. A reopened node can have a forwarded ensure's tombstone on top of its end.
A pinned receipt keeps its pending base through a second restore; that check failed many `restore` seeds of a run that is not counted above.
Two `restore` seeds exhausted a heap of 1.5 GB. One passes alone, and the other exhausts it also without these checks.

Four failures are the product's or the scenario's, and were open at the end of this review. They ran on a build shortly before 05c682fb.

| Seed | Finding |
|---|---|
| `restore` 74000247 | The Java view treats a carried node as a stub, so it queues a false `expect`. `Overlay.markChildrenUnknown` narrows a node before it has loaded the deeper ones, which are then cached as stubs |
| `conflict` 74001384 | A receipt lists a former node that has never left its position. [Since fixed](bugs/receipt-lists-unrelated-nodes.md) |
| `conflict` 74002204 | The receipt of a forwarded `ensure` lists an ended node, although it took another child. Since fixed with the former |
| `resend` 74000145 | A resend still waits after the last sync, although its reference's target is back. [Since fixed](bugs/resend-waits-for-ended-node.md) |

## Changed tests

| Class or commit | Conclusion |
|---|---|
| `CauseSearch`, `ExpectedVerdict`, `VerdictChecker` | Stricter: the alternatives for shared locks and for a concurrent `resolve` are gone |
| `Evaluation`, `Authorization`, `TransactionEntry`, `Verdicts`, `ModelHashes`, `DisplayedTree` | What they newly accept is in the contract. The holes were the receipts above |
| 3b0c1133, `ModelValues` | Stricter |
| `ModelTree`, `SeedRunner`, both `SimulatedCluster`s, `BackupOperator`, `CommitCrashTest` | Only restructured or extended |
| `RestoreScenario`, `OfficeAuditor`, `UploadFaultTest` | Stricter: two exemptions are gone, pinned timestamps are compared, and a newer protocol is refused too |
| `CauseSearchTest`, `AmendedRuleTest` | Verdicts that passed must now be reported |
| `RuleBoundaryTest` | As strict. Step 4 no longer applies to the addition, so the three cases need the rename to reach it. `ForgedCauseTest` has the addition |
| a35faaeb, 326d53b4 | As strict. With only a reverted field, they would no longer reach their subject |
| `RestoreScriptTest`, `RestoreReplayTest`, `server-faults.test.ts` | As strict in their final states. A signed resend now commits at once. The TypeScript test no longer asserts the verdicts of one sync |
| `RestoreTest` | It had lost its check of the counter after the first sync. Restored, with the new value |
| `SyncMessageScriptTest` | It had lost the case in which the commit is acknowledged before the sync. It now runs both timings |
| `StalledReaderTest` | As strict: at least one reader must go without its buffer. If its loop took over 60 s, the stall timeout would pass for an eviction |
| `LinkFaultTest`, `link.test.ts`, `AutomaticRetryTest`, `SyncProtocolTest`, `store.test.ts`, `EscrowTest`, `OrderLookupTest`, `ReleasedOutboxTest` | They assert the changed behavior as exactly as the old |
| The corrected `failed_backup_advances_horizon` | By reading, as strict: it keeps the original kill, and adds a backup that must fail, with orders of its own to lose. The first correction could pass without any failed backup |
| The other tests | Signatures, version numbers, texts, moved bodies and removed marks of known issues |

## Another model's review of the rules for successors

That model had written none of these commits. Its forgeries are in `ForgedSuccessorTest`.

| Commit | Forgeries | Result |
|---|---|---|
| 25ccd661 | An edit that passes own waiting work, or waits without reason; an order that follows a seen merge of an ensured node, or waits behind another merge; an `ensure` that is wrongly superseded, or not; a grant through a seen merge, an unproven base or a resent rename | All reported |
| 25ccd661 | An ordinary refusal with an empty receipt, with or without a restore, and an edit that depends on it; a waiting edit without a receipt | Accepted. Both are now reported |
| a130696f | A resent `max` that commits behind a successor's `add`; one that fails behind other pending work; an `add` that fails behind an `add` | All reported |
| fbb9d5c4 | A pending base for work that was made after the restore. Its checks of ended namesakes and former nodes were only read | Reported |

The stricter checker passes 1,500 `conflict`, 300 `reorder`, 200 `resend` and 100 `restore` seeds, each from 91000000. It still accepts a needless receipt in the failure of
a retry or of work from another epoch. A history does not tell an empty presented receipt from none.

## A second model's review of three later commits

That model had written none of them. Its forgeries are in `ForgedRetryTest`.

| Commit | Forgeries | Result |
|---|---|---|
| a8b395c9 | An unsigned resend, a new retry or a second dismissal past a dismissal; a signed resend past another retry or a final dismissal; a dismissal of a committed resend; a signed resend that a provisional dismissal stops | All reported |
| 62034fbd | A pending retry that pins a refused insert of its store; a retry made after the restore that pins a lost node | Both reported |
| e114a95d | None; it was only read | It adds the failure that the contract names, and permits no further commit |

By reading, the checker accepts a `Resolution` that names any committed `resolve` of the work. So it would miss a device that is told of a provisional
dismissal although it holds a failed signed resend, or of one that was already replaced. It does not see the inbox either.
`DismissalScriptTest` asserts that such a resend commits later, and that the work is in the inbox meanwhile.

## A third model's review

That model had written none of these commits. Its forgeries are in `ForgedRetryTest` and `ForgedReceiptTest`.

| Commit | Forgeries | Result |
|---|---|---|
| e114a95d | An unobserved `expectChildren` that commits behind a superseded move | Reported |
| 6904d81e, 62034fbd | A retry made after the restore that presents an invented pending base, and pins a lost node | **Passed.** Now reported |
| 05c682fb | A former node that is still in the deleted subtree | **Passed.** Now reported |
| 2381cbd4 | A forwarded `ensure` whose receipt omits the ended node of its name, or lists that of another name | **The omission passed,** and a test required it. The contract [was wrong](bugs/ensure-takes-deleted-namesake.md). Both are now reported |
| 1ad8f5ed, 5d5d622f | A copied pin of a refused pending insert; a failure for a copied pin | Both reported. The checker trusts `is_copy`, as the server does |
| 476bc7d1, a8b395c9 | None; they were read against `ResolutionTracker` | No further hole was seen. That of a `Resolution`, above, remains |
| 79b646ca, 3019945e, db25fc4d | None; they were read | They only add tests, and do not change the checker |

6904d81e speaks of failed work that was to *insert* the pinned node. So the automatic retry of a pending order commits a pin of a node that its store's failed work was to *ensure*, as real
processes showed. The contract permits that, and the order is whole. An ensured ID does not name its creator, so the server would have to search the outbox, or hold back each pin of a lost ensured node.

## Missed redirects and followers

A model that had written neither rule forged the verdicts in `ForgedRedirectTest` and `ForgedFollowerTest`.

| Commit | Forgeries | Result |
|---|---|---|
| a52a4f19 | A commit that had missed a redirect. A failure of work that had seen it, or that lacks the order or the source | All reported |
| a52a4f19 | A `NODE_REDIRECTED` verdict with a missing or invented redirect, or another target | **All three passed.** They are now reported. The list of a verdict with another failure is still ignored |
| 2aa7d6ee | A write that is applied, superseded or failed behind each kind of later write, also of another store or chain. A superseded addition past its bound. A receipt that omits the index | All reported |

That model then extended both rules, to [waiting dependents](bugs/dependent-retry-overtaken.md) and to [retries of SDK 0.1.0](bugs/old-sdk-retry-misses-redirect.md).

A third model, which had written neither extension, forged their verdicts in `ForgedFollowerTest` and `ForgedLegacyRetryTest`.

| Commit | Forgeries | Result |
|---|---|---|
| 1239d2fb | A dependent's addition that is wrongly applied, superseded or failed, behind seven kinds of later write | All 14 reported |
| 1239d2fb | Without a restore, a superseded addition in a retry that presents no receipt | Reported |
| 1239d2fb | The same, after the server gave the refused first retry an empty receipt | **Passes**, although the addition is lost. `ReceiptProvenanceChecker` permits a receipt for any failed retry, and any presented receipt now enables the rule |
| ac28f8ef | A commit of a first or second retry that had missed the redirect. A failure of one that had seen it, is of another store, or lacks the order or the source. A failure of new work, also with a dismissal or a trailing `resolve` | All 9 reported |
| ac28f8ef | A failure with another error code, guard, index or target | All 4 reported |
| ac28f8ef | A commit on the old account, by a retry that has `first_attempt` and a second leading `resolve`, of newer work | **Passes.** `RedirectRule` takes the newer work for the first attempt. Without that `resolve` it is reported. By reading, the server's `RedirectGuard` chooses the same attempt |

Both holes are open, and no fix was tried. `reportsAnAdditionThatIsSupersededWithoutARestore` and `reportsCommitOfARetryThatAlsoResolvesNewerWork` are expected to fail.

## The changed test of an unreadable table

A model that had not written 76f7fcfe or 1c251fb2 checked "opens with the writes of the log if a table cannot be read". It is as strict for the stored file:
the fixture and the assertion are the same, and each read of the table fails, now also by page and under any name.

| Variant | Result |
|---|---|
| With the repairs before 76f7fcfe | Fails with the I/O error |
| Without the call of `replaceIfUnreadable` | Fails with the I/O error |
| With the former mock | Fails, because that mock also fails a newly written file with the table's name. A bad sector does not |

The table has one page, as before. A larger one that is wholly unreadable still blocks the store, so the known issue was removed too early.
It is [listed again](bugs/bad-sector-blocks-store.md) for that case.

## Changed tests of device stores and the app

A model that had written none of these changes read and ran them.

| Commit | Change | Result |
|---|---|---|
| 55a9716c | "keeps a write whose page is unreadable during one open only" is replaced | As strict. It was expected to fail. The new test requires each order on the server once, after a person's retry |
| 55a9716c | The erasure of `*.unreadable` is required only for a file with a chunk | Weaker: [a cut chunk survives](bugs/replaced-file-survives-erasure.md). af334493 restored the assertion |
| 55a9716c | "keeps a replica whose read fails during one open" | Stricter: the same assertion, and the failing open must save |
| d5623b31 | The order with two deleted stock nodes is sent again twice | Its assertions are the same. It no longer requires that one retry suffices, which is that fix's cost |

## Changed tests of overrides

A model that had written none of these changes read them.

| Commit | Change | Result |
|---|---|---|
| 0d70b4fe | `appliesNoResendThatAnotherShardHasKept` expects `committed` | As strict. The workload and the exact stock are the same, and all 1,500 verdicts must be the one that the new contract names |
| 0d70b4fe | `keepsASubtreeWhoseParentIsLostAndResent` waits 2 simulated seconds | Stricter: it was expected to fail, and has the same assertion. The contract says "seconds after" the resend |
| 6649a4c7 | `HistoryChecker.forgetLeader` | As strict. Two new tests call it, each for the one term that a second override reuses. The checks of entries are unchanged |

`ApiServerTest.isNotReadyIfItRunsNoneOfItsReplicas` fails without the fix of 6339c7c9.

## Further changed lines of tests and of the checker

A model that had written none of these commits read their changes, and compared those of the checker with the contract. It forged no histories.

| Commit | Result |
|---|---|
| 7f0cc1c3, 414eb1cf, f9815884 | Stricter checker: redirects are compared, and `NOT_FOUND` for a concurrent `resolve` is reported |
| 4f0399d0, 7bac9a30, 8f269071 | Stricter tests: a bound is asserted, a skipped checker runs, and an allowed error is gone |
| 8af046cc, af334493, 400e947d, a6f495bf | Stricter: expected failures must now pass, with the same or more assertions |
| d8f9f228, 952e111d, 39dcdc51, 6055042b, 2f6af2df, 9a33ee4a | As strict: formatting, a lookup of the same fact, and extracted setup |
| 2a02c58e, 2915df88 | As strict: the setup waits for a leader, and the checks are the same |
| e0f3abb1, fe61d7ed, c311ea39 | They expect other verdicts, as the contract of the preceding commit does |
| 501ce40e | It accepts a superseded write without a receipt, as its change of the contract does. The changed test still accepts exactly one verdict |
| c070d62a | It closes a hole, and follows its change of the contract. It also changes the server, so it is not a commit of its own |
| 3944c900, 91440227 | Only a recorded view omits the addition, as the contract says. `UndisplayedAdditionTest` requires reports for an overwritten or deleted sum |
| 4bcdf0e4 | `RestoreScenario` is stricter. The devices' tests assert the new retention, and `BackupHorizonScriptTest` has the 30 days |
| 122ada75 | **Weaker:** three passing cases became expected failures, because [their fix was undone](bugs/import-short-totals.md). They are a known issue |
| d63f7241 | **Weaker:** after failed runs, the quota test saves 3.5 MiB instead of 4.5 MiB. That still exceeds the documented amount, and the assertion is the same |
| 76c70686 | **Weaker:** no test of `RestoreScriptTest` had an edit between a failed resend and its automatic retry, and `RestoreTest` ignored the verdicts of one sync. Both are restored, the first as `automaticRetryOverwritesNoEditThatWasMadeWhileItWaited` |
| 4f2081e0 | More assertions, but **one case less:** the dismissal was always uploaded before the page recovered. Restored as the case "offline rep" |

## A fourth model's review

That model had written none of these commits. Its forgeries are in `ForgedForwardingTest` and `ForgedDependencyTest`.

| Commit | Forgeries | Result |
|---|---|---|
| 3df63932 | A commit through one or two seen merges out of the survivor, also with an unseen one behind them; `NOT_AUTHORIZED` behind unseen merges, or behind a seen one within the survivor | All reported. The last two need a recorded download, as documented |
| 3ec02c20 | A receipt with another epoch, timestamp, fallback or index of a hash; a second, empty hash for one operation | **The second hash passed.** Now reported |
| cf10e6ac | A receipt for the dependent of an ordinary refusal; four error codes that permit a receipt, without a restore | All reported |
| 5da56334 | `other_dependencies` that omit a failed creator, repeat `depends_on`, or list a commit or another store's refusal | **All four passed.** Now reported. Omissions are checked only for refusals, and not for pins |
| f51f65f6 | A second forwarded `ensure` whose receipt omits the ended namesake, or adds the requested ID or the live child | All reported |

The scripts `k10_quadratic_transaction` and `k28_k30_k31_documented_gaps` pass. The first keeps its original check, and adds two.

## The scenario `rules`

A model that had not written f36fc74d ran its seeds 1 to 300 against changed servers. None fails with the unchanged one.

| The server | Failed seeds |
|---|---|
| Ignores a receipt's grants | 24 |
| Supersedes no resent write | 35 |
| Applies no later addition to a resent `set` | 2, both above the 50 seeds of CI |
| Enforces no rule on a write of a field or an `ensure` | 0 |

The checker has no model of rules, and accepts each `RULE_VIOLATED` there. The scenario now asserts that the final tree keeps the bound on all counters.
The last server then fails 3 of the first 50 seeds, and the unchanged one none of 500. It still checks no other rule.

`ReplacedKeyScriptTest` had skipped the checker. It now runs it, and accepts only a missing grant where the checker expects a commit.

## A model's review of 062f2526

That model had not written the commit. By reading, it only adds reports, and so accepts nothing new. The forged histories and 300 new `conflict` seeds, from 910000, pass.
Each of the seven test cases of d0fbfa76 and a11c10e9 failed once the bound or check that it covers was disabled.

## A model's review of the rules for retries

That model had written neither commit. Its forgeries are in `ForgedFollowerTest` and `ForgedLegacyRetryTest`.

| Commit | Forgeries | Result |
|---|---|---|
| 501ce40e | An applied, superseded or failed addition without a receipt: from its own chain, the inbox or another store, behind six kinds of later write; behind a base below the lost commit, at it, or in another epoch; redirected to the follower's field | Only the contract's outcome passes. **The contract itself [dropped a redirected addition](bugs/follower-drops-redirected-addition.md)** |
| 501ce40e | The changed expectation for a dependent | As strict: one outcome passes in each of its four histories |
| c070d62a | 16 commits and refusals of a first or second retry that also resolves older or newer work, with and without `first_attempt`; a retry without its `resolve` | All nine wrong ones are reported |
| Earlier | A receipt in the verdict of a failed retry that presented none, or without any restore | **Both passed.** Now reported, so `reportsAnAdditionThatIsSupersededWithoutARestore` passes |

Another model then reviewed that one's changes, with 38 more histories in `ForgedFollowerTest`.

| Commit | Forgeries | Result |
|---|---|---|
| 7c2314d4 | An applied, superseded or failed addition behind a `set` or `max`, with a redirect of that write, of another field, of another node, to another node, or of a node to itself | Only the contract's outcome passes. The contract also exempts a fact [if the retry skips the redirected operation](bugs/follower-drops-redirected-addition.md), so the checker accepts that open bug |
| c7ddf572 | A receipt or a superseded addition for an ordinary refusal, before or after an unrelated restore | All six wrong ones are reported |

## Not done

- [The checker's limits](../docs/internals/checker.md#limits) list what it still accepts: missing receipts, missing former nodes, missing found values and any origins.
  It also trusts `predicts_fallback`.
- The contract does not say clearly which base a retry has after a second restore. The server keeps the first in a pinned receipt, and otherwise takes the higher.
- No `full` or `small` seeds, fault tests or web tests ran, and the corrected script was not run. The three other corrected scripts were not reviewed.
