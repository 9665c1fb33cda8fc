# A refusal named a write whose result its author had seen

K20, found by the deterministic simulation. It is fixed in part.

## How it showed

The office inserts an order under `acme`, and ensures `visits` there. A rep ensures `visits` too, and validates the children.
The refusal named the office's `ensure`, not the order.

## Cause

Step 1 prefers facts that differ from the base, but the view is the base with own work on top. A hash does not say which fact differs.

## Attempts

On [the model](../../experiments/validation-model), `skip_displayed_causes` leaves out every fact that the view displayed, with knowledge
that no server has. In seeds 1 to 4,000 such causes fell from 41 to 28, but 57 guards that had held on a complete view became `invalid`,
the first in seed 149. So displayed facts can only be ranked lower, not left out.

A count by guard in `ConflictScenario` showed that `expectChildren` was the largest group of those that name another chain.

## Fix

For `expectChildren`, a child that is where own work requested does not count as differing. In conflict seeds 612000001 to 612006000,
`conflictsWithDisplayedResult` fell from 301 to 256, of 53,000 refusals.

## What remains

A delete or merge can name a write to a field to which own work gave the same value. The server would have to rebuild the view's values,
which [has failed before](../validation.md). Most of the other cases are [K19](k19-needless-refusals.md), where no true cause exists.
A refusal can also still name a write at or below the base that own work hid. Committing there would lose that write.

## Cost

None known; speed was not measured.

## Second fix

For a delete or merge, facts that own work was to write rank below other differing facts (`unnamed_facts_first` in the model). So the first case above needs
own work on every differing fact. With the fixes for K19, K22 and K53, `conflictsWithDisplayedResult` fell from 253 to 139 in conflict seeds 2000001 to 2006000.

## Test

`OrderCauseScriptTest.changedChildrenNameNoWriteThatTheAuthorMadeToo` and `NeedlessRefusalScriptTest.refusalNamesTheWriteThatTheViewLacked`.
`refusalNamesTheUndisplayedWriteAmongFieldsThatOwnWorkWrote` passes since the server [derives displayed values](k19-needless-refusals.md#displayed-values-n17-n18-n20).
