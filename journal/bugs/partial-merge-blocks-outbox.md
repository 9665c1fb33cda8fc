# An order with a renamed field and a failed merge blocked its outbox

- **Found by:** a model's testing of [the fix for failed inserts](renamed-field-blocks-outbox.md) (`renamed_field_with_deep_merge`).
- **Symptom:** an order used a renamed field, merged an account into one that had since moved to the depth limit, and inserted below a moved child. Each sync ended with `INTERNAL`.
- **Cause:** the search for renamed fields goes on after a failed operation. The merge had ended its nodes, but had not created their copies, so forwarding threw
  `IllegalStateException`. By reading, the search was also outside the handler for data that a forced rejoin has lost in part; that was not run.
- **Fix:** the search skips an operation that finds the tree inconsistent. The verdict is already decided, and the effects are undone.
- **Cost:** the verdict omits a renamed field of the skipped operation.
- **Test:** `RulesTest.orderWithARenamedFieldAndAPartlyEvaluatedMergeGetsAVerdict`, which failed before the fix.
