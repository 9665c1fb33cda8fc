# An addition committed a result that breaks a rule

Script: `access/add_result_breaks_rule`. Found by a model's testing of the access area.

## Symptom

Under a rule for integers from 0 to 100, additions to older values committed 1.5, -3 and 499.

## Cause

To keep sharing the counter's lock, the check assumed that the stored value conforms.

## Fix

The server looks at the value that it has read under the shared lock. If that breaks the rule, it locks the counter and judges the result. The SDKs
always judge it. For an exempt token's concurrent addition, see concurrent-add-breaks-rule.md.

## Cost

An addition that only moves such a value toward its bound is now a violation.

## Test

`RulesTest.additionToAValueThatPredatesItsRuleIsJudgedByItsResult`, and its counterpart in `rules.test.ts`.
