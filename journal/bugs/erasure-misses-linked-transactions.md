# An erasure missed transactions that name none of its nodes

- **Found by:** a model, testing the areas privacy and workweek, with `dismissal_keeps_erased_business_key` and `erasure_misses_redirected_retry`. The third case was found by reading.
- **Symptom:** the state was `erased`, and the feed still had a dismissal's business key, the refused first attempt of a redirected retry, or a refused line of an order with a partition of its own.
- **Cause:** the sweep and the devices chose transactions by the partitions that these name.
- **Fix:** `WorkOrigins` follows a dismissal to its work, also after pruning, a failed attempt to the redirects of its last retry, and a dependent to its cause. If a sweep changes such a transaction, each store sends all of its own.
- **Failed attempt:** following redirects only forward in time. A retry that arrives after the rewrite links a first attempt that the sweep has passed, so it now moves the next sweep back.
- **Cost:** the sweep parses each transaction's head, and reads the resolution of each failed one. Not measured.
- **Test:** `ErasureLinkScriptTest`.
