# A completion took stock that its own later operation had added

`completion_fuzz`. A model's testing of [completions](force-rejoin-leaves-half-an-order.md) found it. No release had it.

## How it showed

With 10 in stock, a transaction ordered 11, which became a backorder, and then raised the stock to 12. After an override of its home on real processes,
the resend committed without the backorder, and the stock was 1.

## Cause

An `add` that runs its fallback leaves no write, so the completion evaluates it again. Its bound read the surviving write of a later operation.
Only an `expect` was checked for that.

## Fix

The transaction stays `PARTLY_LOST` if a later surviving write of that field's name can satisfy the bound. A debit cannot satisfy a `min`, so an order
with a backorder in one line and a debit in the next is still completed.

## Cost

Such a transaction needs a person, as it did before completions.

## Test

`CompletionScriptTest.completesNoTransactionWhoseBoundWouldReadItsOwnLaterCredit`. `completesABackorderThatPrecedesADebit` is its control.
