# Deterministic simulation

## Problem

Unit tests and the validation table cover one conflict at a time. The evaluator derives what an
author has seen from a base and a chain of predecessors, which can have failed, been forwarded by a
merge, or run an `otherwise`. Nobody can list those combinations. The simulation runs the server,
Raft and the SDK under a random workload and faults, and the checker judges the history.

At first 100 of 600 seeds failed. None failed in replication, locking or downloads: nearly all were
in the evaluator's rare paths, or were disagreements with the checker about them.

## Server bugs

The checker's own random workload and the fault tests found several of these independently. A few
came from reading the code around a failing seed. Each has a test in `*ScriptTest`.

| Effect | Cause |
|---|---|
| Internal error that blocked a queue for ever | The header of an ensured node was read although its ensure had failed or been forwarded |
| Internal error that blocked a queue for ever | A live reference that was forwarded to the root wrote to the root's shard without a lock |
| Wrong commit of `expectChildren` | An own child that an unseen operation deleted had no edge at the base or now, so it was not compared. A failed reset of the parent was ignored too, as were the former children of a parent that the same upload reopened |
| Wrong commit: a live reference to no node | The ID of a forwarded ensure counted as live once its parent was reopened |
| Wrong commit of `delete` that lost a node | A failed move out to a node unknown at the base counted as "deleted there", and one under an uncarried descendant as "still inside" |
| Wrong commit of `delete` that lost an order | The author's own insert had been forwarded into the subtree |
| Wrong commit of `delete` | References to an ensured node were missed if the same upload reopened it |
| Orders lost as `NOT_AUTHORIZED` | An own new node was authorized where a merge had put it, not where its author had. Under a token without recorded grants too |
| Write outside the grants | Recorded grants covered nodes that others created after the base |
| Leak | A conflict was described if its node was readable at the base, although the operation was made after the node had left the grants |
| Unjustified refusals | A merge of a deleted node, or the same merge twice. A path on which one merge applies twice. `expectChildren` after an unseen `ensure` replaced a failed one, or over an own move of a node above an inherited base |
| Wrong `dependsOn` | A failed predecessor kept the redirects of its partial evaluation. Any failed write to a field was blamed, also one toward the bound. So were a failed insert of another copy of the store, and a failed delete of a name's claimant |
| `invalid` for a conflict | Wrong type on an `add` with `otherwise`. A name taken by an own forwarded insert. A deleted target of a seen merge |
| Wrong conflict | `add 0` on an absent field was named for a broken bound. A merge was named whose redirect had not affected the guard, a reset that had found the field absent, and a `min` whose previous version was pruned |
| `GUARD_FALSE_AT_BASE` for pruned history | Only some paths noticed that a predecessor's operations were pruned; `Chain` now does |

No bug was found in the SDK. Two kinds of failure were the harness's: it recorded the replica after
the reply had ended, when the workload could already have reset the cache.

Wrong guess: "forwarded but had not ended" looked like pruning. The ensure had reopened its own
parent, and the lookup used the state after the operation instead of before it.

## Decision: an own `otherwise` with an unexpected outcome

A rep orders with "otherwise backorder", and a later transaction reads the line's status as open.
The fallback runs at commit, so the second guard fails, but no unseen operation wrote that field.

| Option | Judgment |
|---|---|
| `invalid` | Never used for a conflict |
| `dependsOn` | Needs a failed predecessor, and this one committed |
| Name the unseen write that triggered the fallback | Needs the predecessor's evaluation again, at its own timestamp, and names another node than the guard's |
| Name the own guarded operation | Chosen: it is committed, after the base, and broke the guard |

The same holds if the fallback was expected and did not run. Within one transaction the guarded
operation is not committed, so the refusal names the unseen write to the guarded field.

## Changes to the checker

Each has a test in `AuthorViewTest` or `AuthorizationTest`. They were made by the author of the
server fixes. [Another model's review](code-review.md#checker) made three of them stricter again.

| Change | Direction | Reason |
|---|---|---|
| A conflict can be an own operation with `otherwise`, or a write that decided one in the same transaction. Only if the guard fails on the known value and the list touches the field | Looser | The decision above |
| A write of an `otherwise` list has the kind `SET` | Same | The semantics call its entries `set` operations |
| `depends_on` is demanded only if the predecessor also hid the present failure. For a wrong type, the bound must have held too | Looser | A guard on uncarried data can be false with or without the predecessor |
| `expectChildren` can depend on, or be satisfied through, a failed delete of its ensured node | Looser | The author saw no children |
| An operation on a forwarded ensure can depend on a failed ensure of its parent | Looser | It uses a node that the predecessor created |
| A predecessor's delete on an older base does not end, in the view, a node that had left its subtree | Same | The model was wrong |
| A node above an inherited base is known by its parent once its author moves it | Same | No verdict at all was accepted. Deleting it is still a violation |
| A redirect can apply one merge twice | Looser | "Through chains of merges too" |
| `NOT_AUTHORIZED` passes if the pin can have ended, or if the node entered the recorded grants only by an own move | Looser | Recorded grants need a pin, and apply at the base |
| A read is judged by the tokens in use while it ran | Both | A read can outlast a token; older tokens no longer count |
| A described conflict must be readable now, or directly before or after it | Stricter | The base is not enough |
| Redaction is judged without the refused transaction's own moves | Both | They never took effect |
| The author's view applies failed and committed writes in queue order | Same | The model was wrong |
| A failed `ensure` does not hide a cycle | Looser | An ensured node has one possible parent |
| A predecessor's delete ends, in the view, only what is in its subtree at this base | Same | With an inherited base, the two differ |
| A delete can end a node that the author's own earlier delete missed, or the target of its own reference from there | Looser | The author has seen both |
| If two known children share a name, the ordinary one holds it | Looser | An own insert took it; the `ensure` is false in the view |
| A merge is a cause also if its transaction wrote the field. So is whatever blocks any possible forwarding path | Looser | Both moved the state toward the failure |
| Forwarding must follow a merged child only if it was the last holder of its name, in the parent's current validity interval | Looser | The semantics leave it open |
| The ID of a forwarded `ensure` ends once the base covers it | Both | The device no longer has that ID |
| Recorded grants are not certain on an own node that a merge forwarded | Looser | The server judges where the author aimed it |

One checker test was wrong: it set every commit timestamp to 1 and expected "not above its base",
but the first transaction's base is 0. It now uses each transaction's own base.

## Planted bugs

Each was compiled into a scratch copy, alone. The table gives the lowest failing seed that was
seen among seeds 1 to 300, before and after the workload got simultaneous additions to one counter.

| Bug | Before | After | Directed test |
|---|---|---|---|
| Read gate ignores prepared attempts | 10 | 49 | |
| Resolve answers "aborted" for a running attempt | 15 | 7 | |
| No freshness probe | 2 | 2 | |
| Pruning ignores pins | 12 | 14 | |
| No queue for each home key | 1 | 1 | |
| Escrow ignores other holders | Missed | 2 | |
| Later counter versions are not recomputed | Not run | 21 | |
| No ancestor locks in the cycle check | 153 | Missed | `refusesOneOfThreeSimultaneousMovesThatFormCycle` |
| A new leader ignores the ceiling | Missed | Not run | `commitsAboveTimestampThatEarlierLeaderServed` |
| Acknowledgement before participants apply | Missed | Not run | `acknowledgesOnlyAfterParticipantHasApplied` |
| A read-only participant keeps its clock | Missed | Not run | `commitsWriteAboveEarlierReadFromShardWithFastClock` |
| `Finish` ignores the token | Missed | Not run | `ShardStateTest` |

Each directed test fails with its bug, so all twelve are now caught. The lesson is that random
seeds missed five of eleven. The likely reasons: devices rarely met in one lock, and broad
subscriptions keep raising every shard's clock.

## Figures

| Run | Seeds | Failed |
|---|---|---|
| First | 600 | 100 |
| After the first fixes | 1 to 5,000 | 0 |
| The same code | 5,001 to 25,000 | 16 |
| With simultaneous additions | 1 to 100,000 | 31 |
| After those fixes, and other changes that shifted the seeds | 1 to 25,000 | 7 |
| After those fixes (4468f9a, give or take unrelated commits) | 1 to 100,000 | 8 |

The first run of 100,000 took 8 minutes on 16 threads of a busy 32-core machine. It checked 7.5 million
commits, 1.7 million refusals and 4.4 million replicas. Four seeds met the unlocked reference to the
root, one lost an order as `NOT_AUTHORIZED`, and the rest that were opened concerned the named
cause, an open point of the semantics or the checker's model. One seed of each kind was opened.

The second took 10 minutes and checked 7.6 million commits. It met no internal error, stall, wrong
replica or leak. One of its 8 failures, the failed move under an uncarried descendant, was fixed
afterwards. Seeds 1 to 300 take 43 s on 2 cores.

## The rarest disagreements

About one seed in 14,000 ended in a disagreement about a verdict. Each now has a script that fails
without its fix.

| Seed | Disagreement | Wrong | Fix |
|---|---|---|---|
| 40393, 94170 | A refusal named a write that changed the field's type, although the author's own mispredicted `add` had moved the value | Server | While the view and the field have one type, a change of type is named last |
| 83166 | A broken bound depended on a failed `add` that moved toward that bound | Server | The unseen write that decided an own `min` is named first |
| 84003 | `NOT_AUTHORIZED` on a node that another device created after an inherited base, and that the author had moved | Server | Recorded grants cover it where the author put it. They still cover no other new node, which could belong to the account's next rep |
| 29443 | The checker's view lost the children of a node that had left a subtree before the author deleted it | Checker | The known state has the effects of commits, and that delete had none there. 2739, which no longer replays, had the mirrored symptom |
| 20859 | The checker demanded `depends_on` for a write to a node that the same failed transaction deleted | Checker | A failed delete resets the value in the author's view |
| 5945 | The checker kept the alias of a forwarded `ensure` after a later `ensure` that was not forwarded | Checker | The later one ends the alias |

The first look had guessed "checker" for two of these and had no opinion on the others. The fix for
29443 made seed 11266 fail: the search for a failed move out of a deleted subtree had relied on every
descendant being ended, and now follows the ancestors.

## A stricter oracle, and a wider workload

The workload then got uploads without a download, changes of subject and
[wider base inheritance](device-store.md#what-inherits-a-base). Of 40,000 seeds 10 failed, all in the
checker. The script for one of them got another verdict than the seed: `invalid`, for a bound that an
unseen delivery had broken. The checker had accepted that, because it evaluates "the base" with the
outcomes that the author's operations had at commit, and it does not know what a device carried.

The simulation does know. It now rejects `GUARD_FALSE_AT_BASE` for a guard that the SDK checked on a
replica of the whole tree. The first version failed 120 of 1,500 seeds, nearly all through additions to
node IDs that the device had not seen. It exempts what a view cannot show: those IDs, pending work that a
downloaded merge will forward, work that a seen merge forwards because the `ensure` that was to reopen
its node failed, and the ended target of a reference that `mergeWithChildren` copies.

| Effect | Wrong | Fix |
|---|---|---|
| **Two siblings with one name.** A commit inserted a parent and moved a node under it. The node's shard applied it first, and a rename then read the parent's name slots as empty, since nobody locks the slots of a new node | Server | A slot counts only once its parent exists. `ProtocolScriptTest` |
| `invalid` after an `add` of the same transaction had another outcome than on the device | Server, and the checker rejected the right cause | The unseen write that decided the `add` is named |
| `invalid` for a read above an inherited base, if an own `add` came between | The same | A write is the cause if the guard holds before it and not after, with the author's later writes on top |
| `invalid` for a read of a reference that a merge had forwarded in an own insert | The same | The merge is named |
| `invalid` for a read of a node that exists again, after a merge had forwarded an own `add` away from it | The same | The merge is named |
| `invalid` for a read after one forwarded and one failed `add` | Server | The merge is named |
| No `dependsOn` if a failed `ensure` hid the holder of a name, or was to reopen a merged parent | Server, and the checker rejected the dependency | "It uses a node that it created" |
| `invalid` for a merge into a deleted target, of a deleted node that an unseen `ensure` had reopened | Server | The `ensure` is named |
| A taken name was blamed on a merge that had only forwarded an earlier move of the claimant | Server | Only the new parent counts |
| A dependent verdict was judged at a forwarding target that the server had not found | Checker | `NODE_MISSING` shows that there was none |
| `dependsOn` was demanded for a wrong type that the same transaction had written | Checker | No predecessor can hide it |
| A refusal behind several merges was judged at another target than the commits | Checker | It tries the last holder of each name first |
| A merge of a deleted node whose `ensure` had been forwarded was expected to commit | Checker | It aims into the merge, which may be named |
| `dependsOn` was demanded for the former holder of a name that an own commit had taken | Checker | Of two known holders, the present one counts |

The first row is the only wrong commit, and the only one that needs a race. It appeared once in about
100,000 seeds, in none of the earlier long runs, and by luck among the first 1,500 after the seeds had
shifted. A clean run of 100,000 is therefore weak evidence against races between two shards' applies.

| Run, with moves and splits of shards | Seeds | Failed |
|---|---|---|
| Shortly before 58a0327, 14 threads of a busy machine, 18 minutes | 1 to 100,000 | 13 |
| 3c768d0, 40 machines of 8 cores, 55 to 107 s each | 1 to 100,000 | 3 |
| The changes of 7f3939e before they were rebased, the same machines | 1 to 100,000 | 0 |
| The same code | 100,001 to 300,000 | 13 |

Each 100,000 seeds checked about 7.5 million commits. None met a wrong commit, replica or snapshot, a
leak or a stall. The clean run used the seeds whose failures had just been fixed, so it says little: new
seeds still fail about once in 15,000.

| Fixed before the third run | Wrong | Fix |
|---|---|---|
| `invalid` for a name that the first of two forwarded `ensure`s had taken | Server | The `ensure` that created the node decides its position |
| `invalid` for a guard on a field of an `otherwise`, whose `add` a merge had forwarded | Server, and the checker rejected the right cause | The merge is named |
| `invalid` for a cycle through an insert that a seen merge forwarded, because the `ensure` that was to reopen its parent failed | The same | `dependsOn` |
| `dependsOn` was rejected for a failed `add` that decided what an own `min` found | Checker | A predecessor counts if the guard holds only with it |
| A cycle was false at the base, although the device had checked it | The stricter oracle | An own move from an older base can form a cycle at this one, so the device cannot show it. No unseen operation can be named. It is exempt |

## Concentrated conflicts

Seeds 100,001 to 300,000 left 13 failures. Two were already fixed, and the other 11 replayed at 9282ed7.
None needed a fault of a node, except the pruned download. So `ConflictScenario` drops the faults and
the replication, and narrows each seed to a few kinds of operation on a small tree. A seed costs about
22 ms of a core instead of 430 ms.

| Mix | Seeds | Failed |
|---|---|---|
| Every kind of operation, merges and `ensure` favored | 30,000 | 4 |
| Two to nine kinds, mostly one field, one to three top nodes; after the first fixes | at most 500,000; half of the machines were stopped early | 50 |

A failure was reduced by replaying its recorded steps without one step or operation at a time, which
left 3 to 12 transactions. That script is not committed. Its first version kept operations on nodes that
had left the view, and so reduced several seeds to failures of another kind.

### Server

Each has a script, and each script was run against 9282ed7 and fails there. The causes of the two
races were read from reduced seeds.

| Effect | Seeds | Cause |
|---|---|---|
| **Wrong commit.** An `otherwise` ran although its range `expect` held at its position | 2 of the mix | `add 0` creates an absent field, but an escrow without a delta was shared without reading the field. It needs a race |
| Needless `dependsOn` for a pinned reference | 3 of the mix | The ensured target was read as absent under a shared lock, while another device's `ensure` committed first. It needs a race |
| Needless refusal of work on the ID of an own forwarded `ensure` | 9 of the mix | Only the `ensure`'s target was followed. If that leads nowhere, the ID's own tombstone now is |
| A refusal named a write that had restored the known value | 165021, 220745 | The search now stops at such a write, and an own `add` whose `otherwise` had another outcome comes first |
| `invalid` for a guard behind a forwarded own `add` | Mix | The view included such an `add`, predicted outcomes whose verdict the device had, and skipped the merge of a reference on the same field |
| `invalid` for a read of what an `otherwise` of the same transaction sets | Mix | The guarded field was judged by its present value and not by the one that the guard found. A merge that forwarded an earlier `add` to it was not named |
| A refusal named a write that had not changed an outcome | Mix | A failed sale had made an earlier `add` of the transaction run its `otherwise` in the view. It is now `dependsOn` |
| `invalid` instead of `dependsOn` behind a seen merge | Mix | A failed `ensure` was to reopen an ancestor. That was covered for cycles and ended nodes, and now is for every guard |
| `invalid` for a merge of a reopened node into a missing target | Mix | The unseen `ensure` was named only if the target had ended |

### SDKs

The Java and the TypeScript SDK had each of these. Both have a test for each.

| Effect | Seeds | Cause |
|---|---|---|
| A sync ended with `HISTORY_PRUNED` | 124011 | A download without a cursor was not repeated after the horizon had passed its watermark. It is now retried with backoff |
| A child was not found by its name, so a guard passed that was false | 136070, 241193 | The view remembered one local holder of each name, and a pending namesake had replaced it and ended |
| **A commit was shown twice** until the next download | Mix | A clone had uploaded it, so the watermark covered it before its verdict came |
| A commit vanished from the view until the next download | Mix | A merge had forwarded it below an unknown node, and an `ensure` of that node hid its children |

### Checker

The author of the fixes made these. Another model checked those up to 032964b against falsified verdicts.
It found one too loose, the delete on a forwarding path, which now counts only if no unseen merge precedes it. `IndirectCauseTest` has a
case for each that fails at 9282ed7, except for the last row.

| Change | Direction | Reason |
|---|---|---|
| An overwrite is a cause of a broken bound if it left the value beyond the one known then (112946) | Looser | It "moved the state toward failing the guard". That an own later `min` would have undone it does not matter if another write kept the `min` from doing so. An overwrite away from the bound is still rejected |
| An own delete does not replace the merge that had ended a node in the view (132325, 161639) | Both | "Ending an ended node has no effect" |
| A merged child belongs to its parent's validity interval by operation order, not by timestamp (192110) | Same | One transaction merged and reopened the parent |
| A failed `add` that ran its `otherwise` in the view has no effect there (145309) | Both | The model was wrong |
| An own delete also ends, in later views, the descendants that an unseen delete had ended first | Both | A later base can show them as live |
| An ensured node above an inherited base has its one possible parent | Same | The model lost the lineage |
| A delete, or a merge of an unnamed ancestor, that blocks any forwarding path is a cause | Looser | Without it the work had a target. It was accepted only on the usual path |
| Any guard can depend on the failed `ensure` of an ancestor that its forwarded ID names | Looser | "It uses a node that it created". The `ensure` of another node is rejected |
| A name or field guard can depend on a failed `ensure` without which an earlier operation was forwarded | Looser | Only if the redirect leads to the name's parent, the field's node or its referent |
| A guard can depend on a failed `add` if it holds only with it, with the outcomes that the device showed | Looser | "Breaks a bound without it" |
| A guard behind an `otherwise` can depend on a failed reset of the deciding field, or name a merge that forwarded an earlier own write to that field | Looser | Both decide the outcome. The merge is accepted if that write changed the field, without a test of the outcome |
| The search for forwarding targets uses no recursion | Same | Cycles of merges overflowed the stack in 5 seeds of the mix. It has no script |

The five checks that a model's review had found too loose:

| Check | Now | Test that it can fail |
|---|---|---|
| A redirect from the node of a failed `ensure` | Exempts a view only if its base is below the failure | `CheckedGuardsTest` |
| `dependsOn` of a cycle | The redirect's target must be in the cycle | `rejectsDependencyOfCycleOnRedirectOutsideIt` |
| A merge as the cause behind an `otherwise` | The outcomes on the two fields must differ | `rejectsMergeThatKeptOutcomeOfOtherwise` |
| A merge that diverted an `add` | The delta must oppose the broken side. The server follows | `rejectsMergeThatDivertedSale` |
| The time of a read's page | Below the client's 3 s with up to 100 ms for each message | `ReadPagingTest`, which fails without the page's deadline |

`CheckedGuards` is the simulation's own check that a guard which the device checked is not false at the base.

| Change | Direction | Reason |
|---|---|---|
| `NODE_ENDED` is exempt only for a reference whose target is not in the view, and so is `NODE_MISSING` (201203) | Both | `NODE_ENDED` had always been exempt. A copied reference can name a node that never existed |
| A redirect of such a reference exempts later views, as other stale IDs do | Looser | The view keeps the stale target |
| A value of an ensured node is exempt if the view lacks it, or skipped an own write to the node | Looser | A commit can go to a node that the device has not downloaded. The guard was not checked, and is false on the known value |

## Later rounds

The mix soon failed less often than the full scenario, whose seed costs 0.15 s of a core once the JIT is
warm, and not 0.43 s. The full scenario alone found the two bugs of splits. Each row has a test that
fails without its fix.

| Effect | Seeds | Cause in the server |
|---|---|---|
| **A replica without its shard's data led and answered** | 904239 | A split's trim deletes key ranges before the applied position advances. After a crash between the two, recovery saw a store at the fork's position and copied it again, on a node that had deleted its first copy. The fork's record now says that it was copied |
| A new shard waited for an override for ever | 431459 | Its replicas counted every earlier rollback of their disks as their own. A parent now records where it recovered, and a later fork is exempt |
| **Internal error that blocked a queue for ever** | 2 of the mix | Recorded grants needed a forwarded `ensure` below the base, which was not loaded |
| **Wrong commit of `delete` that lost a node** that its author had moved out | 733794, 742815 | A failed move counted as "deleted there" if the destination had been deleted before it, or if only a merge had put the destination into a deleted subtree |
| **Wrong commit of `delete` after a lost pin**, which ended its author's forwarded work | 1276353 | A pruned predecessor's redirects were skipped. It is now `HISTORY_PRUNED` |
| `HISTORY_PRUNED` with a live pin | 1226997 | Operations above a committed predecessor's older base were demanded although not needed |
| Needless refusal behind a merge | Mix | The last holder of a name was chosen by ID among those of one transaction |
| Needless refusal of a rename above an inherited base | 916901, 1038994 | The name that the author had given before its move was not known |
| `invalid` for a name whose holder a failed delete had hidden | 559956 | Only failed operations on the holder itself were searched |
| `invalid` behind an `otherwise` that another one decided | Mix | The search now follows them |
| A refusal named a write to the field that a merge had forwarded the `add` to | 1028103, mix | The view was never on that field. The merge is named |

Both SDKs, and the feed, also applied a redirect to a pinned reference of the same operation.

These changes to the checker and the harness came after the other model's review, and have none.

| Change | Direction | Reason |
|---|---|---|
| An own rename of a node above an inherited base is known (545792) | Both | The known state has the author's commits |
| A name guard can depend on a failed delete of its holder's former ancestor | Looser | Only if an own move then took the holder from there |
| `dependsOn` is not demanded if the author's own work, or an `ensure` that it has seen, holds the name now (978474, 1588849) | Looser | The guard is false with the predecessor too |
| `invalid` passes for a node that an own delete from a later base ended (906798) | Looser | No unseen operation ended it |
| Any later `ensure` that yields an ID ends its alias | Both | The ID then names that node |
| A refusal behind an alias is judged at the alias's target first | Same | The server tries it first |
| `CheckedGuards` exempts a cycle or a name after an own move that the view can have skipped, and a clone inherits its state (986067) | Looser | The move formed a cycle in the view once a failed one had left it |
| `CheckedGuards` counts a write to an ensured node as skipped in every unchecked transaction, not only in a retry (1518209) | Looser | It can name a node that is not in the view. No script |
| A request of a device's former subject can meet that subject's revocation (355087, 524708) | Looser | The harness was wrong. No script |

The other model's review did cover these: a guard can name an own `otherwise` that decided another, later
holders of a name are ordered by operation, and a failed `ensure` gives its ID a parent.

## Runs on fresh seeds

Each range was run once, on machines of 8 cores. "Before" means that the code was not yet committed.

| Code | Full scenario | Failed | `ConflictScenario` seeds | Failed |
|---|---|---|---|---|
| Before 38e0c65 | | | at most 800,000, stopped early | 23 |
| Before 3b9bbdc | 300,001 to 335,000 | 0 | 520,000, and part of 130,000 | 7 |
| 3b9bbdc | 340,001 to 364,000 | 1 | 660,000 | 7 |
| Before f950fc9 | 400,001 to 456,000 | 1 | | |
| 032964b | 500,001 to 602,000 | 3 | 440,000 | 1 |
| 00a07e1 | 700,001 to 805,000 | 2 | 270,000 | 4 |
| 5239327 | 900,001 to 1,050,000 | 7 | | |
| e3b2683 | 1,100,001 to 1,400,000 | 3 | | |
| c829fe6 | 1,500,001 to 1,704,000 | 3 | | |

The rate fell from about one in 15,000 to about one in 80,000. No fresh range of 100,000 was run without
a failure, so the goal is missed. Each round still found a new kind, so more remain. Two failures of the run
at 5239327 came from a change to the checker in the round before, and showed a real needless refusal.

## The last two seeds of the first design

| Seed at its commit | Disagreement |
|---|---|
| 1507357 | A refusal names the merge that forwarded an `add` with `otherwise`. It should depend on a failed write to the field that the `add` named. The server's view has only the field that it was forwarded to |
| 1115934 | Below the horizon, after a lost pin, a refusal names a `repoint` to the same value. Probably the version before it was pruned; not confirmed |

In both, the transaction had to fail, and only the reason was wrong. Both are scripts now, rebuilt from
these descriptions, because the seeds have shifted.

| Seed | Script | Result under [the new contract](validation.md) |
|---|---|---|
| 1507357 | `OrderSafetyScriptTest.namesTheMergeThatForwardedAFallbackPredictedOnAFailedWrite` | The merge is the cause that the contract names |
| 1115934 | `RetentionScriptTest.namesNoRepointToTheSameTargetWhosePreviousVersionIsPruned` | `HISTORY_PRUNED` |

## After the redesign

Of the older scripts, 7 are gone, because the SDK now rejects their guard behind an `otherwise`. About 25
expect another verdict, mostly another cause. Two failed for a real reason, and changed the contract:

| Effect | Cause |
|---|---|
| The line of a pending order was `NOT_AUTHORIZED` after a download had evicted the account | The inherited base had authorized it |
| A broken bound was `invalid`, although another device had caused it | Its `add` to an absent field moved away from the bound, but decided the result of an own `min` |

Each device records its view for the checker. A retry and its dependents are saved at once, so the view
between them is read from a second device on a prefix of the outbox. The product needs no hook for it.

`SmallHistory` starts a new cluster for each history. Sharing one would be cheaper, but a profile put the
start at a small part of the cost. Most entries contain an operation that the SDK rejects, so rejected
prefixes are cached.

The sources of the SDK of `f144a83` ran `ConflictScenario`, without retries or recorded views, against the
server and checker of `16b0524`. Seeds 1 to 5,000 had no violation.

## Two runs of a million seeds

Both ran on 32 virtual machines of 8 cores, in about 15 minutes. The first, at `b8987b5`, failed about one
seed in 4,500, and two machines never finished. Among its findings:

| Effect | Cause | Test |
|---|---|---|
| **Both SDKs looped for ever** | The view made a copy for `mergeWithChildren` under an ID that was the uncarried ancestor of its target | `LocalTransactionTest.viewSkipsAMergeWhoseCopyWouldFormACycle` |
| A delete ended the target of an unseen reference | A merge of the same upload had copied it, and the target's ancestors were not loaded | `MergeScriptTest.refusesDeleteOfTargetOfReferenceThatOwnMergeCopiedInSameUpload` |
| A delete discarded a hidden value | A clone had committed the pending write that hid it. The effective base had just been amended for that, but the delete still read changes from the base | `SaveDuringSyncScriptTest.deleteDoesNotDiscardAValueHiddenByAPendingWriteThatACloneCommitted` |

The second ran at `8d8a082`, from seed 20,000,001. The counts are of the seeds that passed.

| Scenario | Seeds | Failed | Commits | Refusals | Deletes and merges failed on displayed data | Conflicts with a displayed result |
|---|---|---|---|---|---|---|
| Conflicts | 656,000 | 90 | 25,718,322 | 5,814,885 | 35,844 | 36,564 |
| Full | 304,000 | 55 | 22,193,484 | 4,687,569 | 27,981 | 35,727 |
| Resends | 32,000 | 0 | 1,626,326 | 1,142 | 0 | 0 |
| Restores | 8,000 | 2 | 744,853 | 88,913 | 58 | 43 |
| All short histories | 4.78 million possible ones | 0 | 16,410,692 | 1,291,713 | 700 | 476 |

Of the 147 failures, 9 reported a loss. Eight of those pass on the same server with the checker of `24ae682`, which
reports no loss for a field that nobody has written. The two restore seeds were a gap in the recording. Replayed at
`f00854c`, 31 failures remained. [validation.md](validation.md) has the rules that ended them, and
[exact-checker.md](exact-checker.md) what closed the gaps of the checker.

## The last failures

Each run used fresh seeds, in the same proportions, and each kind was fixed before the next run. The commit path, the
storage and the network were rewritten from the third run on, and no failure was traced to that.

| Code | First seed | Seeds that finished | Failed |
|---|---|---|---|
| Shortly before `5ad5aee` | 30,000,001 | 375,000 | 7 |
| `4d8c3a8` | 40,000,001 | 981,000 | 6 |
| `8430db3`, with one later change of the checker | 50,000,001 | 354,500 | 6 |
| `8f0ae12`, with one later change of the checker | 60,000,001 | 1,000,000 | 2 |
| `7f7c154`, with one later change of the checker | 80,000,001 | 250,000 | 2 |

| Wrong | Failure | Seeds | Test |
|---|---|---|---|
| Server | `HISTORY_PRUNED` for a resend with a lost view | 4 | `RetentionScriptTest.resendWithALostViewNeedsNoPrunedPredecessor` |
| SDKs | `HISTORY_PRUNED`, because the pin had passed the effective base | 1 | `ObservedStateTest.pinCoversTheBaseOfACoveredDeleteThatAPendingTransactionHadInItsView` |
| Server and checker | `invalid` for a rename to a name whose holder a failed delete had hidden | 3 | `OrderCauseScriptTest.renameDependsOnTheFailedDeleteThatHidTheHolderOfTheName` |
| Server | `HISTORY_PRUNED` under a withdrawn grant | 1 | `RetentionScriptTest.withdrawnGrantCoversAnEditOfAReopenedNodeWhoseMergeIsPruned` |
| Checker | It still denied what that fix allows. **Wrong guess:** that it accepted either verdict | 6 | `WithdrawnGrantScriptTest.coversAnEditOfAnOwnCounterOnANodeThatAnotherDeviceHadDeleted` |
| **Server** | A read of children missed a child that its shard had yet to create, if another operation of the upload had found it absent under a shared lock. The seed only named a wrong cause. By reading, a read without a hash could have committed | 1 | `ProtocolScriptTest.refusesReadOfChildrenWhoseNewChildAnotherOperationFoundAbsent` |
| Server | The search for a cause took a node as absent that an earlier commit was about to create. It is the same kind, which the previous fix had closed only for children | 1 | `ProtocolScriptTest.searchesTheParentOfAMergeTargetOnlyIfSimultaneousEnsureCommitsEarlier` |
| Contract and checker | Under a shared lock, an `expect` missed the addition that created its field, and named the next | 1 | `AmendedRuleTest.expectNamesTheSecondAdditionOnlyIfItCanHaveMissedTheOneThatCreatedTheField` |
| Check of displayed views | It reported the loss of a value that the author had written, or of an uncarried node that had not changed | 3 | `SaveDuringSyncScriptTest.editCommitsOverAnOwnAdditionThatACloneCommittedAndAWriteThatChangedNothing`, `HiddenByOwnWorkScriptTest` |
| Test code | A backup had more than one page. The check of a large delete exceeded 60 s | 2 | |

## The latest million

It ran at `7dbfd1b`, from seed 90,000,001. The counts are of the seeds that passed.

| Scenario | Seeds | Failed | Commits | Refusals | Deletes and merges failed on displayed data | Conflicts with a displayed result |
|---|---|---|---|---|---|---|
| Conflicts | 656,000 | 2 | 25,729,959 | 5,775,265 | 35,450 | 36,458 |
| Full | 304,000 | 1 | 22,145,542 | 4,670,785 | 28,560 | 35,688 |
| Resends | 32,000 | 0 | 1,633,589 | 1,093 | 0 | 0 |
| Restores | 8,000 | 0 | 745,490 | 87,523 | 65 | 39 |
| All short histories | 4.78 million possible ones | 0 | 16,410,625 | 1,291,694 | 700 | 476 |

So a million seeds in a row have not passed yet. Each of the last three millions failed 2 to 6 times, on new kinds.

## Open

These failed at `7dbfd1b`; see [K24](bugs/k24-failing-seeds.md) and [K22](bugs/k22-unrelated-merge.md) for the fixes. In each, the server's verdict follows the contract and the checker is wrong.

| Seeds | Disagreement |
|---|---|
| Conflict 90278476 and 90317387 | `DisplayedTree` applies an `add` to an ensured node that is not live, and keeps the sum through the `ensure` that follows. The server forwarded that `add`, and the SDK skipped it, so the overwritten field was absent. Both seeds pass if the checker skips it too. That change was neither reviewed nor run on other seeds |
| Full 90137943 | Under a shared lock, step 1 missed an unacknowledged addition, and named the next write, which was a merge on the forwarding path. By reading, `CauseSearch.listSharedLockCauses` tries other facts only after all additions. It should repeat the whole search without each missed addition |

The check of imprecise causes skips a refusal that names a delete or merge. By reading, an order that was false at its base on
uncarried data can therefore name an unrelated own `mergeWithChildren` in step 4, and no count shows it.
