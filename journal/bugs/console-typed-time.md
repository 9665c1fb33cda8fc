# A typed time showed the latest snapshot

C3. Found by a model's testing of the web pages in Chromium.

## Symptom

A time after the page's loading showed the newest values, and Open did not reload the same path.

## Cause

The time was compared with the snapshot of the page's loading.

## Fix

The address keeps the typed time, and the page loads the latest timestamp again before it compares them. Open mounts the
page anew.

## Cost

None is expected. It was not measured.

## Test

"shows a typed time after the page's loading, and reloads a path that is opened again" in `console.test.ts`.
