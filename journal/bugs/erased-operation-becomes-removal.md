# An erased operation became a removal

- **Found by:** a model, testing the area privacy, with `retry_removes_new_value`, `erasure_rejects_late_orders` and `redirected_order_loses_amounts`.
- **Symptom:** a late order that added to an erased field failed under an `add` grant, a rule or a merge, for a `set` that the rep never made. Its retry removed a value that was entered later, without consent. A retry for another account committed without its amounts, and listed no conflict.
- **Cause:** redaction replaced the operation with a `set` to null, which needs more rights, is not forwarded, and inherits the consent to a found value.
- **Fix:** [rule 3](../erasure.md#six-rules). The operation keeps its kind, and gets `is_erased` and placeholders. It is authorized and forwarded, and writes nothing. Both SDKs and the office list it as the conflict `VALUE_ERASED`, also in the form that 0.4.0 stored.
- **Rejected:** a reserved operand in place of the flag. A value that an application happens to write would be dropped.
- **Cost:** a new field of `Operation`. Nodes and SDKs of 0.4.0 cannot read it, and an order cannot wait, so they still get the `set` to null, with its faults. A retry must skip each erased operation.
- **Test:** `ErasureScriptTest.authorizesAndForwardsAnErasedAdditionAsAnAddition`, `listsTheErasedOperationsOfARetry` and `keepsAValueThatIsEnteredAfterwardsAndCommitsAnEarlierEditWithoutEffect`, and `erasure.test.ts`.
