# The model of recovered work

## Problem

The rule for recovered work was designed on a [model](../experiments/recovery-model). Before it was built, two doubts were open.
Seed 2030518 violated the property `order`. And the model's checker had been corrected several times, and had gained an exemption:
it skipped the order check of a commit if unrelated work had ended a node that the commit used.

## Seed 2030518 was the checker's mistake

The lost history was: delete `a/e`, ensure `a/e` again, ensure `a/e/e`. The second never returned. The third committed on the old `a/e`,
new work deleted `a/e/e`, and then the resent delete of `a/e` committed.

The checker replays the commits in their original order, and ensures a missing node by itself, because the work that ensured it need
not have returned. So its tree had an empty `a/e` that no committed operation had written. It now removes such a node if it is still empty at the end.

## The exemption hid a hole in the rule

Without the exemption, 32 of 200,000 seeds failed. 28 had one cause, as in seed 2038538:

1. A resent `add` to `a.x` waits, because a successor has set `a.x`. That is a stock count which already includes the sale.
2. New work merges `a` into `b`.
3. The automatic retry is forwarded to `b.x`, which has no stamp, and commits. The sale counts although the count had replaced it.

The exemption had looked harmless, because any late `add` follows a merge. But here a merge released work that had to wait for a person.

| Option | Result |
|---|---|
| Keep the exemption, and document it | A wrong value with no report |
| Let no recovered work be forwarded | Not tried. Every resent order for a merged account would wait |
| Check a forwarded `add` or `ensure` also against the nodes that it passes | Chosen. All 28 seeds pass. Resends that wait, in these conflict-heavy seeds: 26.1% without the check, 26.0% with it on twice the seeds |

## What was left

Three of the other four seeds were the checker's mistake again. A resent merge combined two ensured nodes, as its author had seen. The replay
lacked the work that had ensured the destination, and so copied the node instead. It now repeats the choice of the real commit.

Five of 1,000,000 seeds still fail, and were read one by one:

| Seeds | History | Why the rule is right |
|---|---|---|
| 2034815, 2776820 | A resend writes below an ensured node. A successor deleted that node, and other work has ensured the path again | That delete discarded nothing of the resend. The work that did so has not returned, and is checked when it does |
| 2335528, 2526455, 2564704 | Unrelated work deleted what a successor had written. Then the resend ends the node | The resend discards only what it observed. The checker tries three positions for the unrelated delete, and none is after the successor alone |

They get no exemption, because the last one hid a real bug. The first 200,000 seeds pass. The checker catches all 17 weakened rules within 10,000 seeds, and
the design's first proposal. Three of them fail in only one or two seeds, so the Java checker needs a forged history for each.

## What the model missed

The Java checker was written from the contract, without reading the new evaluator. Its scripts, and the oracle of `ReorderScenario` that compares
the tree before and after, then found five holes in the rule. The model had none of them, because it never merges an ensured node itself, combines no
inserted namesakes, and lets only the current office dismiss.

| History | Effect | Found by | Clause |
|---|---|---|---|
| A dismissal from before the restore arrives after the resent retry has begun to wait | An acknowledged order was gone | A script of 0.3.0 | That dismissal is `BASE_LOST` |
| A lost `ensure` had reopened a merged node, and a later `add` returns first | The old merge forwarded the `add` to another account | A script of 0.3.0 | No forwarding from such a node |
| The converse: the `add` had been forwarded, and a later `ensure` returns first | The `add` stayed on the reopened node | 3 of 18,000 seeds | A reopening conflicts |
| A lost rename returns after a merge has combined its node | The rename took the merged orders along | A script of 0.3.0 | A rename or move conflicts with an ensure |
| A successor has ended the namesake that a lost merge had combined | The merge made a copy | 2 of 22,000 seeds | A merge conflicts with changes below its survivors |

The last four have one cause: forwarding and merges read facts that no observed value guards. The seeds also found a server that bounded its
search for successors by the wrong cut, a backup that dropped the link to a waiting retry, resent dismissals that nobody retried, and a withdrawn
grant on `/` that covered nodes created after the base.

## Results

`ReorderScenario` ran 50,000 seeds without rules and 50,000 with them, each from 1,000,001, with 175,488 restores and 1,007,234 recovered commits.

| Outcome | Seeds |
|---|---|
| The tree is what it was | 60,996 |
| Acknowledged work waits in the inbox | 38,739 |
| A verdict reports a new fallback | 264 |
| Silent difference | 0 |
| Another violation | 1: an order behind two unseen merges was `NOT_AUTHORIZED`. It is fixed, and the 100,000 were not run again |

The oracle compares trees only in the first row. In the others, only the checker's verdicts and replicas vouch for the run. These seeds are made of
conflicts, and work that waits at a further restore always needs a person, so the second row is no estimate for orders.

`run-seeds orders 2000001 400` is: 8 reps, 300 products with skewed demand, and one `set` by the office for every two syncs, all resent.

| Orders | Count | Wait for a person | Per 1,000 |
|---|---|---|---|
| Resent, without rules | 27,993 | 30 | 1.07 |
| Resent, with rules | 28,079 | 4 | 0.14 |
| Pending | 11,191 | 0 | 0 |

That is 0.61 per 1,000 resent orders, against a target of 1. Each waits for a successor, which can only be a `set` by the office. One `set` can stop many orders,
so the two halves may differ by chance; that was not examined. An earlier run of 100 seeds had 1 in 13,985.
