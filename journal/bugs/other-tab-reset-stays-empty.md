# The replica stayed empty after another tab's reset

Script: `clients/other_tab_reset_stays_empty`. Found by a model's testing of the clients area.

## Symptom

Automatic sync stayed `online` with an empty replica.

## Cause

Only the tab's own `cacheReset` requested a sync.

## Fix

A reset clears the scope, and [a change of the scope](live-sync-wider-grants.md) opens a new stream,
whose first frame requests a sync.

## Cost

None is expected. It was not measured.

## Test

"automatic sync downloads the replica again after another tab has reset it" in `browser.test.ts`.
