# A slow history read restarted until it was pruned

`core/history_restarts_until_pruned`. Found by a model's testing of the core area.

## How it showed

With a retention of 20 s, the history of a node with 4,000 counters answered `HISTORY_PRUNED` after 20 s.

## Cause

A history or comparison was read again whenever the horizon had moved meanwhile.

## Fix

It is read once. A history then drops the versions that the horizon has passed, and a comparison checks that its
timestamps are still retained.

## Cost

Speed was not measured.

## Test

`AdvancingHorizonTest`.
