# A repeated token call ended a sync during a slow sign-in

- **Found by:** a second model's testing (`live_and_tokens`) of [the fix that caused it](token-function-stalls-sync.md). No release has it.
- **Symptom:** a token function took 40 s, and rejected the calls that overlapped it. A TypeScript `sync` with a timeout of 90 s threw that rejection after 30 s.
  Automatic sync reported `failed`, and uploaded after 60 s. Before that fix, both completed after 40 s.
- **Cause:** the function is called again every 30 s, and the first call that settled decided the request, also by a rejection.
- **Fix:** any call can supply the token, but only the first call's rejection ends the wait. No attempt failed.
- **Cost:** while the first call is pending, the errors of the later ones are not reported. They repeat until one resolves or the request's timeout expires.
- **Test:** "accepts a slow token although the function rejects overlapping calls" in `token-function.test.ts`, which failed without the fix.

Another model's testing reran the script's seven token cases against a real node. With rejected overlapping calls, both kinds of sync completed after 40 s, and no call followed `close`.
