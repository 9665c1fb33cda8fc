# The office could not retry an order in a forwarded container

`office/retry_rejects_forwarded_order`, found by a model's testing of the office area.

## How it showed

A merge had forwarded a rep's `ensure` of `orders`. The retry of a later order there listed "has never existed". Conversely, a retry that a merge
forwards to a taken name listed no conflict, and then failed.

## Cause

The inbox's trial did not forward. It knew no forwarding tombstones, and checked no guard of a forwarded operation.

## Fix

`DraftForwarding` follows merges and forwarded ensures for all retries of a request, and the trial checks the guards at the target. It left
two cases to the commit: a name that no live child has under the target, and a merge that the request itself makes.
Both were [fixed later](retry-trial-differs.md).

## Cost

One read of headers for each ended node; speed was not measured.

## Test

`InboxRetryTest.retriesOrdersInContainersThatAMergeHasForwarded` and `listsConflictsAtTheTargetOfAMerge`.
