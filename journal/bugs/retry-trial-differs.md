# The trial of a retry passed, and its commit failed

- **Found by:** a model's random comparison of trials and verdicts, and again by a model's testing of the clients (`dry_run_misses_ended_node`).
- **Symptom:** the dry run listed no conflict, and the retry was `invalid`. Nothing was lost. It showed in 27 of 300 random histories.
- **Causes:** in 17, an operation aimed below a merged node whose survivor had no node at that path. The trial left that to the commit, because it did not follow
  former holders of a name or the retry's own merges. In 10, a delete or merge would have ended the target of a live reference, which the trial never read.
- **Fix:** `DraftForwarding` follows the rules of the commit, so a node without a target is a conflict. `ReferenceTrial` reads the references to the ending nodes,
  and lists the operation for consent. The SDKs still leave both to the commit, since a device carries neither tombstones nor all sources.
- **Cost:** one more call to each shard for a replayed delete or merge, and reads of the sources. Past 10,000 sources, only the commit decides. Speed was not measured.
- **Test:** `RetryTrialTest`. It also uploads the retries that the trial rejects, and requires that they fail. The same 300 histories now pass.
