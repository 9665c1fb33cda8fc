# An erased source made a queued order invalid

- **Found by:** a model, testing the area privacy, with `erased_source_invalidates_order`.
- **Symptom:** an offline order that had copied a price got `RULE_VIOLATED` after the price, or its node, was erased.
- **Cause:** a `copyOf` rule compares the copy with the source's history, which the erasure had rewritten. The source's erased name also no longer matched a grant or a literal name in the rule's path.
- **Fix:** the evaluation asks the shard's erasures (`LaterErasures`). For work whose first attempt precedes the erasure, the value is not compared, and an erased name matches any name. The read grant is judged by the name that `GrantedNames` has kept.
- **Cost:** until the retention horizon passes the erasure, a client that names an earlier base can copy any value from that source. A copy that matches costs nothing more.
- **Test:** `ErasedSourceScriptTest`. Four of its six cases fail without the fix; the others bound the exemption.
