# The inbox hid writes that a retry applies

Found by a model's testing of the clients, with `console_hides_otherwise.mjs`.

## Symptom

A prohibited order showed `total = 5000` and `available ≥ 0`. Retry committed `total = 777`, from the `otherwise` list.

## Cause

The console omitted `otherwise`, and so did the sentences of `transactions`; `--json` had it. The console also showed a pinned
`repoint` as live, and omitted `dismissed`, and the parent, name or survivor of a node without a path.

## Fix

The console shows them all. The command line names the field and node of each `otherwise` write, without the value, as it does
for a plain `set`. The rep app lists no operations, and already describes backorders and holds.

## Cost

Longer cards and lines.

## Test

"lists the otherwise writes and the pinning that a retry applies" in `console.test.ts`, and
`OrderRepairTest.describesAnOperationWithItsOtherwiseList`. No test covers `dismissed` or nodes without a path.

A second model's testing reran the script, and read three more refusals in Chromium and with `transactions find`. The console showed `otherwise` values that were absent, false,
markup, a long decimal and a pinned reference. It names their node by its ID.
