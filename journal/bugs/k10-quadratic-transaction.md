# One transaction held a partition for minutes

`known/k10_quadratic_transaction`. K10. Found by reading, and shown by a model's testing of the known area.

## How it showed

30,000 pairs of `ensure` and `delete` for one name blocked another subject's order for over 60 s.

## Cause

The guards of each operation read all headers of its node, with the locks held. Headers are never pruned.

## Fix

A transaction that writes more than 200 headers of one node is `invalid`. The script gets that verdict after 0.5 s.
Many transactions can still build a long history, so `CommitLimit.HEADER_READS` also bounds the work of one
evaluation.

## Cost

Two new limits. An operation still takes time in proportion to all earlier moves, renames and deletes of its node.

## Test

`LargeNodeTest.transactionThatReopensOneNodeThousandsOfTimesIsInvalid` and `workOnNodeWithLongHistoryIsLimited`.
The [corrected script](../../experiments/script-corrections) asserts the refusal. It also has 0.2.0 commit 3,000 pairs, and then reads, deletes and
reopens that node after the upgrade.
