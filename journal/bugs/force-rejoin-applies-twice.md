# A resend after a forced rejoin was applied twice

`cluster/force_rejoin_applies_twice`. Found by a model's testing of the cluster area.

## How it showed

`force-rejoin` lost an order's verdict on its home shard, while another shard kept the debit of the stock. The
SDK resent the order, and the stock fell twice.

## Cause

Only the home shard knows which transactions have committed. The override rolled it back, and told nobody.

## Fix

An override continues at the next multiple of 2^20 terms, so each later leader knows of it without a message.
Before it serves, `LossRecovery` begins an epoch on all shards. It then lists the transactions of its home
keys that have changed any shard since the loss, and stores the verdict `PARTLY_LOST` for those that it does
not know. They appear in the inbox and the feed, also if no device resends them.

| Option | Result |
|---|---|
| Roll all shards back to one timestamp | Atomic, but it also loses all that the other shards committed while this one waited |
| Refuse a resend that carries a receipt | It misses a commit whose reply was lost, and refuses work of which nothing remains |
| Apply only the lost part of the resend | Its guards would see the surviving part, so a line could both take stock and become a backorder |
| A verdict for each transaction with surviving effects | Chosen |

## What remains

Such a transaction stays applied in part, unless its resend [completes it](force-rejoin-leaves-half-an-order.md). So does one whose home shard survived while
[another lost its part](force-rejoin-hides-lost-part.md).

## Cost

After an override, the shard serves only once every shard has a leader, and all shards scan their partitions.
Each device downloads its scope again. The log, the store and the backup manifest have new fields. Speed was
not measured.

## Test

`ForcedRejoinScriptTest.appliesNoResendThatAnotherShardHasKept`.
