# A repeated search kept old state

C2. Found by a model's testing of the web pages in Chromium.

## Symptom

The order's current state and the rep's last sync stayed old.

## Cause

Only the listing was loaded again.

## Fix

A search mounts its page anew.

## Cost

None is expected. It was not measured.

## Test

"a repeated search loads the current state again" in `console.test.ts`.
