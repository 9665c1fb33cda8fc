# Java's live sync waited ever longer for a silent node

- **Found by:** a model's review of the SDKs. It was reproduced with a scripted connection.
- **Symptom:** after earlier timeouts, a new stream waited 6 s for its first frame instead of 3 s, although a stream had worked in between. The limit is 48 s.
- **Cause:** the watch keeps one `Failover` for an hour, and nothing lowered its count of timeouts.
- **Fix:** each frame resets the count, as in TypeScript.
- **Cost:** on a link whose first frame takes over 3 s, each reconnection times out once for each node again.
- **Test:** `WatchTimeoutTest`, which failed before the fix.
- **A second model's testing** cut a real device's stream three times, behind a proxy that then stayed silent. Each time, the second attempt began about 4 s after the first.
  A stream whose first frame took 4 s connected on its second attempt, and stayed open.
