# Orders that waited for a lock stopped the archive and the feed

- **Found by:** a model that tested the [fair locks](../fair-locks.md) on real processes.
- **How it showed:** with 250 or 500 reps on one account whose orders take turns, the feed delivered nothing for 45 s, and unrelated commits had `archived: false`. Release 0.4.0 passed.
- **Cause:** the fence of the archive and the feed waited up to 5 s for all running attempts, and an attempt now waits up to 20 s for a lock.
- **Fix:** the fence pushes an attempt without timestamps above its own, as a read does, and does not wait for it. No cost is known.
- **Test:** `LockFairnessScriptTest.feedPassesOrdersThatWaitForALock`, which fails without the fix. In the first case on real processes, 500 reps then committed 301 orders in 45 s, and the feed delivered 330 events.
