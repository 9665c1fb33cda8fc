# The erasure of a duplicate removed the survivor's addition from the feed

- **Found by:** a model, testing the changes to erasure, with `feed_omits_forwarded_add`.
- **Symptom:** a merge forwarded an order's `add` to the survivor, and the duplicate was erased afterwards. The tree had a revenue of 110, and the feed's effects gave 100.
- **Cause:** `TransactionRedactor` erased an operation if either the node that it names or its target was a member. The tree's rewrite looks only at the target, and an event leaves out an erased operation.
- **Fix:** a forwarded addition that has been applied is erased only with its target.
- **Cost:** its amount stays in the stored transaction, as it does in the survivor's history. An addition that arrives after the erasure is still redacted before it is forwarded.
- **Test:** `ErasureRetryScriptTest.redactsAForwardedAdditionOnlyWithItsSurvivor`.
