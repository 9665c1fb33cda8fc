# Removing 70 photos blocked an outbox

`office/small_edits_block_outbox`. Found by a model's testing of the office area.

## How it showed

70 small transactions that each removed a photo of 1 MB, and an order, stayed pending.

## Cause

They formed one chunk, whose facts held all old values; see
[fact-reply-exceeds-message-limit.md](fact-reply-exceeds-message-limit.md).

## Fix

As there.

## Cost

Speed was not measured.

## Test

`LargeFactsTest.transactionThatOverwritesMoreThanOneMessageCommits`.
