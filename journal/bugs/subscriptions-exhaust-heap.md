# Subscriptions exhausted the heap

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built.

**How it showed.** Four syncs, each with 10,000 subscriptions of 128 names, ended a node of 1 GiB. So did the 78th live-update stream with 10,000 subscriptions of two long names.

**Cause.** A scope has an object and a map for each name, and the index of the streams has more. A sync was charged only for its message. The index was limited to 2 million names, whatever their length and the heap.

**Fix.** A sync reserves 256 bytes for each name before it builds its scope. The index charges the account, counts equal subscriptions once, and can take an eighth of the heap.
A request above the downloads' half of the memory counts as a quarter there, or the largest scope could never be downloaded.

**Failed attempt.** Capping every download at a quarter let them hold more than their half, which `AdmissionTest` rejected.

**Cost.** One pass over the subscribed paths for each sync; not measured. A stream whose own paths exceed an eighth of the heap is always rejected: about 650,000 names by default.

**Test.** `SubscriptionMemoryScriptTest`.
