# In Node.js, a sync did not leave a silent node

- **Found by:** a model's testing of the clients (`probe_never_times_out`).
- **Symptom:** after a failed sync, the next one waited on a paused node until its own timeout. An automatic sync had uploaded nothing after 45 s.
- **Cause:** the probe combined `AbortSignal.timeout` with `AbortSignal.any`. Node.js 20 holds that signal weakly, so a garbage collection cancelled the timeout.
- **Fix:** a timer and an `AbortController`. No other source file combines the two.
- **Cost:** none.
- **Test:** `probe.test.ts`, which failed before the fix.
