# A forced rejoin kept the debits of orders that it had lost

`completion_load`. It was a known issue. A model's testing of the recovery measured it on real processes.

## How it showed

Three devices ordered while their home shard lost two disks. Of 576 orders, 423 had debited the stock and did not exist. They were in the inbox
without their operations, although each device had just resent them.

## Cause

The home knew that some effects [had survived](force-rejoin-applies-twice.md), but not which.

## Fix

Each stored write has the index of its operation. The recovery now keeps a hash of each surviving write with the placeholder, unless more than fields
have survived. If a resend matches all hashes, the evaluation skips those operations. No guard of theirs runs again, so no line both takes
stock and becomes a backorder, which was the earlier objection. Skipping by partition would be wrong: after a lost merge, a forwarded debit has another one.

Each of these rules has a test that fails without it:

| Rule | Without it |
|---|---|
| A completion that fails is `PARTLY_LOST` without a receipt | The SDK retries the whole order, and debits twice |
| It locks the resolution, and a dismissal prevents it | It commits beside the order that a clerk has entered again |
| A backup keeps a placeholder that is replaced after its timestamp | The backup has the debit without a verdict, and a resend commits again |
| No `expect` names a field of a surviving write | It reads its own debit, and takes the other branch |
| The part counts only until the next override | That override can have lost a dismissal |
| The commit lists the partitions of the earlier part | A later loss of the debit goes unreported |

## What remains

A transaction stays in the inbox if its home has survived, if a surviving effect changes the structure, or if no device resends it.
[Some of those cannot be repaired](force-rejoin-hides-lost-part.md#what-remains). Others could, and that was not built. With a surviving home, each
overridden shard reports its loss at its own time, so the home never knows that the list is complete. Its later commits also precede the completion.

## Cost

About 12 bytes for each surviving write, and one more round for a completion. Snapshots between the two timestamps show only the first part.
A person has to dismiss an entry before entering it again. The store and the peer protocol have new fields. Speed was not measured.

## Test

`ForcedRejoinScriptTest.appliesATransactionOnAllShardsOrOnNone` was expected to fail, and `CompletionScriptTest` has the rules. `appliesNoResendThatAnotherShardHasKept` checks the same stock
as before, and now expects `committed`. On real processes, all 600 orders were whole and debited once, and all 525 with signed receipts. Both runs killed the leader during the resends.

`ForcedRejoinScriptTest.appliesATransactionOfASurvivingHomeOnAllShardsOrOnNone` is expected to fail.
