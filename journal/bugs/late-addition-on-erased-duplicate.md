# A late order on an erased duplicate committed without its amounts

- **Found by:** a model, testing the area back office, with `late_order_on_erased_duplicate`.
- **Symptom:** only the duplicate of a merge was erased. An offline order on it committed on the survivor as a hold, without its revenue, and nothing entered the inbox.
- **Cause:** the home shard redacts an upload by the nodes that it names, before the evaluator forwards them.
- **Fix:** an erasure lists its inserted members that forward to a node outside it. Their additions are evaluated with their amounts. The next scan redacts those that have not applied.
- **Failed attempt:** keeping each committed addition on such a member. A model's test found the amounts from before the merge in the feed (`erased_duplicate_keeps_earlier_amounts`), so the verdict must show the forwarding.
- **Still open:** an ensured duplicate, which can be opened again, and any duplicate after a restore to before the erasure. The checker has no such rule yet; none of its scenarios erases a duplicate.
- **Cost:** a refused one causes another rewrite. If it comes from a retired store after the erasure is complete, its amount stays.
- **Test:** `ErasureRetryScriptTest.lateAdditionOnAnErasedDuplicateBelongsToTheSurvivorIfItCommits`.
