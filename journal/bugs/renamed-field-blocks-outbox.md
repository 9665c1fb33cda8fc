# An order with a renamed field and a failed insert blocked its outbox

- **Found by:** a model's testing of the core (`renamed_field_blocks_outbox`).
- **Symptom:** an order used a renamed field, and one of its lines referred to a deleted product. Each sync ended with `INTERNAL`, and the inbox was empty.
- **Cause:** a regression of [the list of renamed fields](renamed-field-retry.md). That evaluation goes on after a failed guard, and an `otherwise`
  assumed that the transaction had inserted its node. The evaluation after a missing fact goes on likewise.
- **Fix:** an operation fails its guard if the node of a fallback is missing. Both evaluations then skip it.
- **Cost:** one lookup in memory for each fallback. The verdict omits a renamed field of the skipped operation.
- **Test:** `RulesTest.orderWithARenamedFieldAndAFailedInsertGetsAVerdict`, which failed before the fix.
