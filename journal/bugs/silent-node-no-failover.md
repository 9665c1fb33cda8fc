# Short syncs never left a paused node

Script: `sdk/silent_node_no_failover`. Found by a model's testing of the sdk area.

## Symptom

Twelve TypeScript syncs with a timeout of 2.5 s called only the paused node, and named no failure.

## Cause

An aborted attempt changed nodes only after 3 s.

## Fix

An operation whose timeout expires before the node has answered leaves that node, and sets `lastFailure`.

## Cost

None is expected. It was not measured.

## Test

"a sync with a short timeout leaves a silent node" in `failover-order.test.ts`.
