# The resolution listener missed a dismissal

Script: `stores/resolution_listener_omitted`. Found by a model's testing of the stores area.

## Symptom

The device's own retry began a long upload. The refusal disappeared, and the listener never heard that
the office had dismissed it.

## Cause

Only the last chunk of an upload carried resolutions. The retry's `ALREADY_RESOLVED` had removed the
refusal by then.

## Fix

Every chunk asks for the resolutions.

## Cost

One lookup for each unresolved refusal in each chunk. It was not measured.

## Test

"reports the office's dismissal" in `listeners.test.ts`.
