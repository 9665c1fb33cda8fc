# Work behind a placeholder was not treated as its dependent

Found by a model's review of the device stores.

## Symptom

A proxy rejected a transaction that created a node. A later order with a pinned reference to that node committed,
although the node never existed. Other work that needed the transaction was `GUARD_FALSE_AT_BASE` without
`dependsOn`, which a retry needs to replay it. The same held behind a damaged transaction.

## Cause

Both the check of pinned references and the search for a cause read the failed predecessor's operations, and a
placeholder has none.

## Fix

Behind a pending placeholder, each pinned target must have existed. A failed guard without another cause depends
on the placeholder whose nonce is in the node's ID, or else on the newest one. With several placeholders that
can be the wrong one, which affects only what a retry replays.

## Cost

A read for each pinned target, only behind a placeholder. It was not measured.

## Test

`DamagedStoreTest.failsWorkThatNeedsADamagedOrderAsItsDependent`.
