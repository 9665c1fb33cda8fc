# A later merge forwarded an earlier resend

Found by `ReorderScenario`, in about 1 of 900 seeds.

## How it showed

After a backup, one device added to the stock of an account, and another merged that account away, which discarded the stock.
After a restore the merge returned first. The addition then went to the survivor, and the inbox was empty.

## Cause

A resend followed every merge in the tree, although its first commit had followed only the earlier ones. The same mistake let an `ensure` or
a `mergeWithChildren` reopen a node that later work had ended.

## Fix

A signed receipt lists the redirects of its commit, and all namesakes of a merge. `ResendForwarding` requires the original target, or the node to which
a later `mergeWithChildren` had passed the effect. A write that a later merge had discarded has no effect. Anything else fails and is retried.

A receipt grows by about 48 bytes for each redirect or namesake. An insert under a node that a later plain `merge` ended now waits in the inbox,
like one behind a later delete.

## Test

The tests with merges in `ResendOrderScriptTest`.

Without the fix, 10 of the first 11 tests of `ResendOrderScriptTest` fail. `orderFollowsALaterMergeWithChildren` passes, since it guards against a rule that is too strict.
