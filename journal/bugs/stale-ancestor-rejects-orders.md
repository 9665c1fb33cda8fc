# A seal rejected orders outside it

Script: `access/stale_ancestor_rejects_orders`. Found by a model's testing of the access area.

## Symptom

After a territory had moved into a sealed archive and back, 20 of 20 valid orders were `RULE_VIOLATED`.

## Cause and fix

The cause, fix and cost are those of [the bypassed seal](k8-stale-ancestor-bypasses-seal.md).

## Test

`CurrentPathScriptTest.orderCommitsAfterAncestorLeftTheSeal`.
