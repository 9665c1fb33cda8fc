# An automatic retry refunded the old account of a redirected order

**Found by** a model's testing of the fixes to retries, on real processes (`automatic_retry_ignores_redirect.py`).

**How it showed.** A restore lost the credit of `acme`, so an order and its refund waited. A person redirected the order to `bolt`. The refund then committed by itself:
it voided the order under `bolt`, and credited `acme`. All 18 cases were wrong: both SDKs and `retry-base-lost`, with pending and with acknowledged work.

**Cause.** Only a person's retry looked at the redirects of dependencies. A verdict with `BASE_LOST` has no `dependsOn`, so the refund was not replayed with the order either.
If the order had been acknowledged before the refund was made, the verdict listed no dependency at all.

**Fix.** The verdict of work with a lost view lists the store's failed resends that were to insert its nodes. The automatic retries leave out work that names a
node which a dependency has redirected. A person's retry inherits the redirect, as before.

**Rejected without code.** Applying the redirect automatically. Changed work loses its receipt, and with it its original order, and the person has not seen the refund in a listing.

**Cost.** Such a refund waits for a person. A failure with a lost view looks up one transaction for each node that it names. Speed was not measured.

**Tests.** `RestoreRedirectTest`, and the same case in `server-faults.test.ts`. All four cases failed without the fix.

## The commit checks it too

Only a failed verdict recorded a dependency, and only on the first attempts of its own store. So the refund still credited `acme` if another device had made it, if it first arrived
after the redirect, or if the order had committed as a retry. A script showed that the late arrival needs no restore: the refund is saved during the upload of its order.

**Fix.** A retry keeps the IDs of its inserts, so a node whose creator has another nonce than its ID was inserted by a retry. `RedirectGuard` reads that retry's redirects. Work which
had not seen it fails with `NODE_REDIRECTED` if it names one of their sources. The verdict carries those redirects, so both SDKs and the inbox inherit them, and stop their automatic retries.
If the inbox's own attempt is the first to get them, it makes a second one.

**Rejected without code.** Storing the redirects with each version, which multiplies their size by the count of writes.

**Cost.** Retries, work of another epoch, and the later chunks of an upload walk the ancestors of their nodes within the partition. Retries and work of another epoch also read their pinned targets.
Work that uses a node of another store's unseen retry needs that store's home shard. `Verdict`, `EarlierAttempt` and `TransactionFact` have one more field. Speed was not measured.

**Limits.** An ensured node and a field do not record who was to write them, so a refund of another device that names neither the order nor a descendant is not linked to it.
`refundOfAnotherDeviceThatNamesNoInsertedNodeDoesNotCreditTheOldAccount` is expected to fail.
Work that had seen an office's redirect, which a restore lost and the office repeated, counts as having missed it. Its retry then changes the new account.
Pending work and the backup are the same whether or not the lost retry had the redirect, so the server cannot tell. A receipt could tell it for acknowledged work, if each commit read the redirects of its nodes' creators.
That was not built. `RestoreRedirectTest.workThatHadSeenARedirectWhichTheOfficeRepeatsKeepsItsAccount` is expected to fail.

**Tests.** `RedirectScriptTest`, `RestoreRedirectTest` and `server-faults.test.ts`. Nine cases of the first two failed without the fix.

**A second model's testing** ran missed and seen redirects on real processes, with the Java and TypeScript SDKs of all three releases. No ordinary order was refused. Both SDKs of 0.2.0 and the TypeScript SDK of 0.1.0
got the new verdict, and kept syncing. Their retries do not inherit the redirect, but the inbox's do.

## Open: a refund that names no inserted node

No rule can fix this. Take two histories in which the rep's order ensures `/acme/order` and debits `acme`, and the office then sets a field of `/acme/order` and credits `acme`.
In the first, that is the order's refund. In the second, a device that never returns has ensured the node too, and the office's work is a goodwill credit that has nothing to do with the order.
The backup, the resent transactions and their receipts are the same, because an ensured node's ID depends only on its parent and name. The credit must not commit on `acme` in the first history, and must in the second.
With only a field, the two differ in nothing but the author's intent. Holding both for a person would hold every order that another device has put into a shared `/acme/orders`, and its retry would move it to `bolt`.

## Open: a redirect that the office repeats

No device retains the office's lost retry, and the order has the same ID with and without a redirect. So the restored cluster gets the same requests whether the credit was meant for `acme`
after a redirect, or was the refund of an order that had committed under `acme`. No choice of an account is right for both.

**Failed attempt.** The guard made no choice. If the work had a lost base, and the order's first attempt had not waited, the verdict was `NODE_REDIRECTED` without redirects to inherit.
In the test's history, the plain retry then failed, and `--redirect=/acme=/acme` gave the right credits. But a real refund of such an order no longer inherited the redirect either,
which the contract promises, and `refundOfAnOrderThatHadCommittedAsARetryWaits` failed. It was reverted.
A narrower rule could still inherit if the work's own chain has the order's lost retry without that redirect. That was not built, and it would break the promise for the refunds of other devices.

**A model's review** of both proofs, by reading. The first holds: the two histories differ only in intent. The second holds for pending work, and for acknowledged work only with today's receipts,
which could record the redirects that a commit had seen. Both show that no rule always picks the right account. Neither excludes a rule that asks a person more often.
