# A transaction that no connection carried blocked the later ones

N48. A model found it while fixing [K33](k33-oversized-transaction.md).

## Symptom

If each connection broke, or each sync timed out, before a large transaction was sent, all later orders stayed pending.

## Cause

An upload resumed only between transactions, and each needs its predecessor's verdict.

## Fix

The cluster already takes large subscriptions in pieces, and keeps their prefixes in memory. A request can now name its one transaction by a digest in the same way.
Both SDKs do that once repeated drops or timeouts have lowered their batch size below the transaction's. A node of 0.4.0 ignores the digest, and the sync then sends the whole transaction.
A placeholder, as after a proxy's 413, would have been less code, but aborts work that a better link could commit.

## Failed attempt

The first version split each transaction above the batch size. One timeout on a slow link lowers that too, and `link.test.ts` showed many requests where one was enough.
So does a proxy's 413, which made the verdict of an oversized transaction depend on earlier batches. The store now records that uploads have failed repeatedly.

## Still open

A value in pieces has at most 1 MiB, and a transaction up to 16 MiB. Larger prefixes would need a share of each node's heap for each subject, or a place on disk that erasures reach.
"uploads an order behind over 1 MiB that no connection carries" in `weak-link.test.ts` is expected to fail.

## Cost

A round trip for each 16 KiB of such a transaction, and one for the download after it. A change of the home shard's leader starts it again. Other syncs send the same requests as before. Not measured.

## Test

`weak-link.test.ts` had the case as expected to fail. `LargeUploadScriptTest` uploads such transactions while the link drops and nodes and the device restart, under the checker.
`weak-link.test.ts` and `WeakLinkTest` also have a node that ignores the digest.
