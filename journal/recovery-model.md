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
