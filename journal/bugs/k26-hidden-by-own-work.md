# A commit discarded data that own pending work hid

K26, found by the deterministic simulation. It is fixed in part.

## How it showed

A rep queues a delete of `acme`, which is later refused. A second transaction deletes `acme`'s contact by ID. The view shows that as
discarding nothing, and it committed and ended the contact with its subtree.

## Cause

The proof from history shows that nobody has changed the data, not that the view had it. Clause (b) covered only the node that the
failed delete named. [The model](../../experiments/validation-model) missed the case, because its SDK rejected the second delete.

## Attempts

The model now accepts that delete, and counts each commit on a complete replica that loses a fact which its own view lacked.
Seeds 1 to 4,000 have about 111,000 commits. In every such case an earlier view of the device had shown the fact, or each write that makes it up.

| Rule | Hidden subtrees ended | Displayed nodes ended under a hidden parent | Hidden values overwritten | Needless failures of deletes and merges | Commits |
|---|---|---|---|---|---|
| Before | 2 | 29 | 48 | 86 | 111,237 |
| `failed_endings`, chosen | 0 | 29 | 48 | 86 | 111,238 |
| With `ending_needs_intact_view`: no proof from history behind a failed delete, merge or move | 0 | 0 | 46 | 256 | 111,087 |
| With `edit_needs_equality`: plain compare-and-set | 0 | 28 | 0 | 86 | 111,072 |

The last two rules work, but break promise 3. The third fails 170 more deletes, to save 29 whose authors saw every node and field that
they discarded. The fourth refuses orders that commute: if each order sets its account's `lastOrder`, one refused order fails
all later ones, although no commit conflicts with them. Data that a device does not carry is the same: refusing would forbid every delete
on a partial replica.

Three narrower candidates were tried later, on the same seeds. None was built.

| Candidate | Result | Why it fails |
|---|---|---|
| `dependent_edits`: an edit depends on a failed write of its fact | Hidden overwrites fall from 48 to 5 | One refused order fails the next: `test_order_that_sets_a_field_commits_behind_a_refused_one` |
| `dependent_edits_outside_orders`: only without an insert or addition | 22 remain | An order that expects the edit's value fails: `test_order_commits_behind_the_correction_of_a_refused_edit` |
| `ending_depends_on_failed_move` | Hidden parents fall from 29 to 13 | Their authors saw every node and field that they discard, and 19 fewer transactions commit |

In both examples no commit after the base touches the field, so promise 3 forbids the refusal.

A third attempt asked for more evidence in place of a dependency, again on the same seeds.

| Candidate | Result | Why it fails |
|---|---|---|
| `edit_needs_observed_value`: a pending edit must have observed the value that is overwritten | Hidden overwrites fall from 48 to 40, and 54 fewer transactions commit | It keeps the reported case, in which the failed edit did observe the value |
| `ending_needs_carried_data`: a delete or merge discards only facts that it observed | Needless failures on partial replicas rise from 66 to 767, and `invalid` verdicts by 769 | A rep who does not carry old orders can delete no account, and no commit can be named as the cause |

No rule on the server can close the edit's case and keep promise 3. Take two orders, of which the first is refused for its stock. Each sets a field
of its account, from 10 to 5 and from 5 to 0. If the field is a balance that the app computed from the displayed value, the second order must fail.
If it is the number of the last order, the second must commit, because no commit conflicts with it. Both apps upload the same bytes. Only the
app knows the difference, and `readValidated` is how it says so. With that read, the second order depends on the first.

## Fix

By clause (c), a delete or merge of a node that its view lacked depends on any failed pending predecessor with a delete or merge.

## What remains

An edit overwrites a value that the device's own failed edit hid. A delete ends a node that a failed move showed elsewhere, or that an own
committed delete hid, and uncarried data. Nobody else has changed any of these since the effective base. Outboxes of 0.1.0 do not say
whether the view had the node, and keep the old rule.

## Cost

A delete of an uncarried node also depends on an unrelated failed delete or merge before it. Speed was not measured.

## Test

`HiddenByOwnWorkScriptTest.deleteDependsOnTheFailedDeleteThatHidItsNode`. Its `editDependsOnTheFailedEditThatHidTheValue` is expected to fail.
