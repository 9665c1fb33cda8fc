# A resent order landed in a node whose delete had not been resent

**Found by** a model's testing of [an earlier fix](receipt-lists-unrelated-nodes.md), which caused it, on real processes (`ensure_takes_deleted_namesake.py`).
Another model had predicted it from the `conflict` seed 7000690.

**How it showed.** A device replaced the ensured `orders` of `bolt` with an inserted one. A merge by the JSON API forwarded a rep's `ensure` to that child. After a restore the office repeated the merge,
and the rep returned first. The order went into the old node. The acknowledged delete and insert then stayed in the inbox, where a consent would have discarded the order.

**Cause.** The contract did not say that this receipt lists the old node. The checker reported the entry, and the server was changed to omit it.
A repeated merge is no resend, so the receipt's redirect does not hold the order back either.

**Fix.** The contract, the checker and the receipt have that entry. A delete that no device retains is not listed, and no longer removes the redirect's target. No attempt failed.

**Cost.** The order waits for the device that holds the delete.

**Test.** `ReceiptScriptTest.forwardedEnsureWaitsForTheDeleteOfTheNodeThatHadItsName`, which failed without the fix. The test before it had asserted the omission, and now asserts the entry.

A second model's testing reran the script on real processes, with both SDKs, three orders of return, and with and without `retry-base-lost`. Each tree returned, and the inbox was empty.
