# A completion hid a debit that a second override had lost

`later_override_loses_debit`. A model's testing of [completions](force-rejoin-leaves-half-an-order.md) found it. No release had it.

## How it showed

On six real nodes, an override lost an order and kept its debit. An override of the stock's shard then lost the debit. The device's resend was
`committed`, the stock was 100 instead of 95, and the inbox was empty. With a current replica of the stock's shard, the stock was 95.

## Cause

Only another override of the home ended the validity of a surviving part. The recovery of another shard asks the homes for their commits, and a placeholder is none.

## Fix

The `LossRecord` has the epoch in which its recovery ended. A part counts only while the history of that epoch is the current one up to the part's timestamp.
Shards that are overridden together wait for each other's epochs, so their orders are still completed.

One window remained: a completion that begins after the other shard has asked this home, and before its epoch arrives. [A later fix](completion-overlaps-recovery.md) covers it.

## Cost

A new field in the unreleased data format. The order also stays in the inbox if the second shard had none of its writes, or if that shard's leader changes
during a joint recovery, and begins one more epoch after the home has recovered.

## Test

`CompletionScriptTest.completesAnOrderUnlessALaterOverrideCanHaveLostItsDebit`.
