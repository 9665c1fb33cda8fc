# The feed listed writes that a resend had not applied

Found by a model's testing of the restore fixes, with real processes.

## How it showed

One device set a price to 2 and a stock to 100. Another then set the price to 3, and sold 5. After a restore the second
returned first. The tree had 3 and 95, and a consumer that applied the effects had 2 and 100.

## Cause

The feed derives effects from the operations and the verdict. The [order of resends](../resend-order.md) drops or recomputes
writes, and the verdict did not say which.

## Fix

The verdict has `superseded_indexes` and `recomputed_indexes`, and the checker verifies both. The feed omits the first, and
reads the values of the second from the snapshot of the commit. The value is not in the verdict, because its author can
have lost the read grant. Such an event costs a read, which was not measured.

## Test

`RestoreTest.feedListsWhatAReorderedResendApplied`
