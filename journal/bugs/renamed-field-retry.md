# A retry kept the old field name on merged and uncarried nodes

`access/renamed_field_retry`, found by a model's testing of the access area.

## How it showed

An order added to a renamed field of a merged account, or of a stock node that it named by ID. Each retry was `RULE_VIOLATED` again.

## Cause

The new name depends on the node's path, which the view did not have.

## Fix

The verdict lists `renamed_fields`. After the first such violation, the evaluator runs the remaining operations without the rules to collect the others,
so one retry suffices for an order of many lines. `FieldRenamer` uses the list where the view has no path. Renaming by the field's name alone was
rejected, because another path can have a field of that name.

## Cost

Such a failure evaluates its whole transaction, and its verdict has up to about 1,000 entries. Speed was not measured.

## Test

`RulesTest.oneRetryRenamesTheFieldsOfMergedAndUncarriedNodes`, and `web/sdk/test/conformance/rules.test.ts`.
