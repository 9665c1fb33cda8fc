# `retry-base-lost` ignored the order of an epoch that only devices knew

Found by a model's reading of the restore fixes, and reproduced with real processes.

**How it showed.** One backup was restored twice. In between, the office deleted an ensured node and a rep ensured it again. After the second
restore the rep's resend waited for the delete, but `retry-base-lost` committed it without effect. The delete then ended the node, and the inbox was empty.

**Cause.** The cluster knows the lost epoch only from the origins in a device's request. The server's own retry sent none, so the
backup did not count as earlier than the resend.

**Fix.** The receipt of a failed resend has an origin for its epoch, if the cluster lacks one.

**Cost.** About 25 bytes in such a verdict.

**Test.** `RestoreTest.retryByTheServerKeepsTheOrderOfAnEpochThatOnlyDevicesKnow`, which fails without the fix.
