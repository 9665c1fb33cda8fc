# A resumed tab erased the replica of a rep who had signed in again

- **Found by:** a model's testing of [the fix for an interrupted sign-out](interrupted-sign-out-keeps-replica.md), in Chromium with delayed lock requests.
- **Symptom:** a second tab reloaded at a sign-out, and stalled while it opened the store. The rep signed in again, downloaded and went offline. When that tab
  resumed, the accounts were gone until the next sync.
- **Cause:** a regression of that fix. The tab checked the token only before it opened the store.
- **Fix:** it checks again directly before the erasure.
- **Cost:** none is known.
- **Test:** `sign-out.test.ts`, which failed before the fix.
