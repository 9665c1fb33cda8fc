# A view mixed a new watermark with the old replica

Script: `stores/view_omits_own_commit`. Found by a model's testing of the stores area.

## Symptom

A read at the moment when `getWatermark()` changed showed neither the download nor the device's own
commit.

## Cause

The store published its new state, and deleted old chunks before the replica was patched.

## Fix

The patch is applied in the same synchronous step that replaces the state.

## Cost

None is expected. It was not measured.

## Test

"shows the replica of a new watermark" in `store.test.ts`.
