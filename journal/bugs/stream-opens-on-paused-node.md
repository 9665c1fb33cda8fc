# A watch stream waited 75 s for its first frame

- **Found by:** a model's testing of the clients (`stream_opens_on_paused_node`).
- **Symptom:** an automatic sync that began while its node was paused reported `online`, and got a change only after 68 s.
- **Cause:** both SDKs applied the timeout for heartbeats from the start of the request.
- **Fix:** the call's usual idle timeout applies until the first frame.
- **Cost:** a node sends the first frame only once it has checked the subject for a revocation. If that takes over 3 s, as it can during an election, the device opens its stream again on the next node, with the usual backoff.
- **Test:** `OkHttpConnectionTest.watchAppliesTheIdleTimeoutUntilItsFirstFrame`, and "leaves a node that does not answer the request for a watch stream" in `auto-sync.test.ts`. Both failed before the fix.
