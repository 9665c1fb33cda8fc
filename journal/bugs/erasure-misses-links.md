# An erasure missed copies that the product had made

- **Found by:** a model, testing the areas workweek, privacy and upgrade, with `erasure_misses_merged_contact`, `erasure_misses_merged_ensured_node`, `erasure_misses_renamed_field`, `erasure_misses_note_below_ensured_node`, `erasure_misses_failed_retry` and `erased_name_survives_upgrade`.
- **Symptom:** the state was `erased`, and the feed, the history or a record still had the value.
- **Cause:** the search followed only the top pair of a merge, one name of a field, and the descendants within one failed transaction. The rewrite kept a record's unknown fields.
- **Fix:** [rule 6](../erasure.md#six-rules). `MergedPairs` descends from the duplicate, the request adds the names of `renamedTo` rules, and `WorkOrigins` follows first attempts and dependencies. The rewrite drops unknown fields.
- **Cost:** an erasure inside a merged account reads the headers of the duplicate's children. Not measured.
- **Test:** `ErasureScriptTest.erasesTheDescendantThatAMergeHasCombinedOrCopied`, `ErasureApiTest.erasesAFieldUnderItsFormerName`, `ErasureRetryScriptTest` and `PartitionRewriterTest`.
