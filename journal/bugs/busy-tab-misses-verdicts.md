# A busy tab missed verdicts

Script: `stores/busy_tab_misses_verdicts`. Found by a model's testing of the stores area.

## Symptom

A tab that was busy while another saved and synced five transactions heard no verdict.

## Cause

It reported only transactions that it had seen as pending.

## Fix

It reports every verdict from its first undecided sequence number to the store's. An entry that the store
has deleted meanwhile, after two backups or 30 days, is not reported.

## Cost

None is expected. It was not measured.

## Test

"a tab hears the verdicts of transactions that it never saw as pending" in `listeners.test.ts`.
