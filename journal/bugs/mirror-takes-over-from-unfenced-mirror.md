# A standby mirror took over from one of 0.4.0

- **Found by:** a model, testing the mirror's fencing (`standby_mirror_doubles_additions`).
- **How it showed:** a mirror of 0.4.0 was paused for 68 s beside an upgraded standby. A balance of 500 became 900.
- **Cause:** the standby ignored the session's lock once the state was a minute old. A mirror of 0.4.0 relies on that lock alone, and applied the same event again.
- **Fix:** a mirror that compares the cursor holds a second lock for its session. A standby takes over only from a holder that has it.
- **Cost:** one more statement for each connection, and for each poll of a standby; not measured. A lock of 0.4.0 that a pooler has kept blocks a standby until that server connection closes.
  A mirror of 0.4.0 can still get the lock beside one that has taken over without it, which takes three mirrors or a rollback.
- **Test:** `MirrorTest.neverTakesOverFromAMirrorOfTheFormerRelease`.
