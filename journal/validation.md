# Validating against what the author observed

## Problem

At `f144a83` an acknowledged order could vanish without any node fault: through a retried merge, a merge
behind a forwarded order, or a resend after a restore. Of the 52 server bugs in
[deterministic-simulation.md](deterministic-simulation.md), 28 were in explaining a failure, 8 in
reconstructing the author's view, and 6 in forwarded IDs. Every lost node was among the 8. Each fresh range
of seeds found a new kind, because the server and the checker both guessed what a device had displayed, and
guessed alike.

## Decision

Operations carry what their author saw, `mergeWithChildren` is one server operation, retries and resends
share one replay rule, and one search names the cause. [docs/validation.md](../docs/validation.md) is the
contract. Each rule was tried on [a model](../experiments/validation-model) first.

| Option | Why not |
|---|---|
| Patch each history | Tried for two releases. The last 200,000 fresh seeds still failed 13 times |
| Plain compare-and-set | One refusal would fail every later edit of that field, since each observed the failed one's value |
| Only a hash for deletes | It refuses every delete on a partial replica, and one after an unseen delete of a descendant |
| Equality, or else proof from history | Chosen. Equality needs no history, and the proof covers what a view does not carry |

## What changed while building it

The design's rules were written for a model that keeps every version of every fact. These had to change for
the real store, or because a history broke them.

| Rule as designed | Problem | Rule now |
|---|---|---|
| An own `mergeWithChildren` explains a failure if its nodes were ancestors of the failed facts | The view's ancestors are not the tree's behind a refused move (model seed 966506). The server also cannot invert an ensured ID to find its parent | No test of ancestry. Behind such a merge, the newest failed or unpredicted own operation is named |
| The same step only for merges | An insert of the same transaction can be forwarded because a pending `ensure` failed (model seed 52683) | It also applies behind a forwarded operation |
| `expectChildren` fails on the children that the view showed | The server has only their hash | It fails on the edges written since the effective base |
| A missing node depends on any failed predecessor that was to create it | That search has no bound in a long chain | Only pending predecessors count |
| A forwarded own operation names any merge on its path | The verdict stores only the ends of the path | The first merge, which the history of the named node gives |
| A replayed operation passes only by equality | A replayed order of an earlier SDK that inserts a node and then edits it observed nothing | It may also overwrite what its own transaction wrote |
| Clause (a) is judged at the base | **It lost an order.** A pending delete hid a downloaded order, that delete was refused, and a second delete by ID ended the order. The model's SDK rejected the second delete, so only the check of displayed views on the real SDK found it | At the effective base |
| A write must move a value toward the broken bound | Behind an own `min`, creating the field with a positive number breaks a lower bound | The direction is ignored behind an own `max` or `min` |
| An ensured node cannot be merged | It removed no code for a plain merge, and released outboxes can hold one | Only for `mergeWithChildren` |

**Wrong guess:** that base inheritance served validation alone. It also let a line of a pending order be
authorized at the order's base after a download had evicted the account. Authorization now has that rule itself.

## Storage

- **Deletes.** The hash needs the whole subtree at the coordinator, and a territory can have gigabytes. The
  verdict is "hash or proof", so the proof runs first, on only the nodes that changed after the base. The whole
  subtree is read if the proof fails, or if the chain has failed or mispredicted work, which can hide unchanged
  facts. Testing each fact that such work names instead would be quadratic in a transaction of many deletes.
- **Forwarding tombstones** are a separate list in a node's history. As ordinary headers they would have hidden the
  real end of a node from downloads, from `validTo`, and from the nodes that had ended below it.
- **A retry's nodes** keep their IDs, so their ordinal is no longer the index of their insert, from which a block
  derives each node's writer. They are stored as a header and field versions, as ensured nodes are, with an empty
  block that reserves the IDs. Retries are rare, so their larger size does not matter.
- **One operation writes several versions.** A merge can create a copy, fill its fields and move children under it,
  all with one operation index. Comparisons with a node's creator therefore include equality.

## A reference that an own delete hid

A delete hides its subtree from the view, also what a later download brings there. While it is pending, it lowers the
effective base. Once the device has its verdict it does not, although it stays in the view until the next download. If
the referrer had left that subtree, a second delete could end the target of a reference that nobody was shown. No seed
found this. It came from reasoning about the neighbouring order loss, and a directed test then reproduced it.

| Option | Result |
|---|---|
| Lower the effective base for every ending in the view | One rule, and it would replace the last sentence of clause (c). But every overwrite would load stored predecessors, and could need history below the pin. Not tried |
| Lower it for the references of a delete or merge only | Chosen. 1,500 conflict seeds pass |
| Keep a delete out of the view once a download shows that its subtree has changed | Not tried. It removes the cause, but only for new SDKs |

This is the third clause for what an own ending hides, so the first or the last option is probably the right rule.

## Causes that touched an order

In about 900,000 seeds, 40 refusals of orders named an operation whose result the view had shown. Each order had to fail; only the
explanation was poor. One general rule, to skip every fact that has the value which the author expected, passed
26 of the 28 seeds that were tried. It was dropped for narrower preferences, because each broken bound would have
needed another round for the value at the base, and shared counter locks would have loosened the checker. Putting all of step 2
before undone writes, for a forwarded own move, changed two correct causes in `MergeScriptTest`, and was dropped too.
