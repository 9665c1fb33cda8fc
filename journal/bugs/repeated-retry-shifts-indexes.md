# A repeated amendment replaced another operation

`clients/repeated_retry_shifts_indexes`, found by a model's testing of the clients area.

## How it showed

An amended retry was refused. The same request then committed without the order's line, and took the stock twice.

## Cause

Any ID selects the latest attempt, whose `resolve` and amendments have shifted the indexes.

## Fix

An amendment by index is `MALFORMED` unless the request names the latest attempt. Replaying the named attempt, as the inbox does, was rejected: it would
silently shift the indexes of programs that follow the SDKs' comments.

## Cost

Such programs must pass the ID that `getRefusals` lists.

## Test

The vector "an amendment must name the latest attempt" of `conformance/repair.json`.
