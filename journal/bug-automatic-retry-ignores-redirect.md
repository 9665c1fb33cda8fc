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

**Still open.** Only a failed verdict records a dependency, and only on the first attempts of its own store. So the refund still credits `acme` if another device made it, if it first arrives
after the redirect, if its retry was queued before the device heard of the redirect, or if the order had committed as a retry. The first case is
`refundOfAnotherDeviceDoesNotCreditTheOldAccount`; the others follow from the code. The commit would have to check the resolution of each node's creator, which a node does not store.
There was no time for a coded attempt.
