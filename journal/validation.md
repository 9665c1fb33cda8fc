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
share one replay rule, and one search names the cause. [docs/validation.md](../docs/concepts/validation.md) is the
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

That made three clauses for what an own ending hides, so the first option replaced it later: each committed delete or merge
in the view lowers the effective base. Overwrites that pass by equality still load nothing. Three things followed.

| Finding | Change |
|---|---|
| 19 seeds in a million stored another effective base, because a pruned predecessor no longer showed its delete | Pruning keeps a flag. The checker's exception for `HISTORY_PRUNED` is gone |
| The fear about the pin was right: 2 seeds in 122,000 got `HISTORY_PRUNED` with a live pin | Both SDKs pin the bases of all decided work that a pending transaction had in its view. The first attempt pinned only the present view, and missed a delete that the next download had covered |
| **Wrong guess:** that the rule replaces the last sentence of clause (c). A model's review forged two deletes that hide an order in turn, so that the effective base reaches only the second | The sentence stays |

Making the rule transitive would have closed that last case too. It was rejected: a device that saves a delete during every
sync would never raise its effective base or its pin, and each of its deletes would load its whole chain. Lowering the base for
every predecessor, with or without a delete, needs no flag, but refuses deletes on partial replicas after any save during a sync.
Neither was run.

## Causes that touched an order

In about 900,000 seeds, 40 refusals of orders named an operation whose result the view had shown. Each order had to fail; only the
explanation was poor. One general rule, to skip every fact that has the value which the author expected, passed
26 of the 28 seeds that were tried. It was dropped for narrower preferences, because each broken bound would have
needed another round for the value at the base, and shared counter locks would have loosened the checker. Putting all of step 2
before undone writes, for a forwarded own move, changed two correct causes in `MergeScriptTest`, and was dropped too.

Those preferences still left 4 such orders in the next two million seeds, and 9 seeds in which server and checker read the
preference differently. All were taken names. The general rule is affordable there, because a node's position has no counter and
its history is already loaded: step 1 now leaves out each position that has the value which the author expected.

| Change | Seeds that it fixed |
|---|---|
| Leave out expected positions, in place of the preference | Conflict 20092103, full 10252894, and the 9 |
| Step 4 needs a forwarded operation on the failed facts, not any | Conflict 20222911, full 20243837 |
| The SDKs reject an `ensure` whose name a hidden child holds | Full 31018223 |
| The parent of a taken name is searched too | Conflict 40042081, 40428651, 40507826 |

Such orders are too rare to guide a change. With the check widened to every failed `insert`, `ensure` and `add`, 28,000 seeds
had 2 hits, both behind a `mergeWithChildren` of the same transaction.

## History that no pin covers

Two guards read history from timestamp 0, and gave `HISTORY_PRUNED` to work that had to commit.

| Guard | Seeds | Rule now |
|---|---|---|
| A resend with a lost view searched its whole chain for a `mergeWithChildren` | 4 in 246,000 | A replayed operation counts only its own transaction's merges |
| A withdrawn grant checked a field's versions from before its node was reopened | 1 in 285,000 | Only the node's current interval counts |
