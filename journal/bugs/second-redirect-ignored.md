# A second retry ignored its redirect

- **Found by:** a model's testing of the clients (`second_redirect_is_ignored.py`).
- **Symptom:** a retry that redirected `closed` to `bolt` failed. The next redirected `closed` to `cole`, and committed under `bolt`.
- **Cause:** the SDKs replay the latest attempt, whose operations no longer name `closed`.
- **Fix:** `RetryRedirects` rejects the request as `MALFORMED`, and names `bolt` as the node to redirect. Doing that automatically would also move
  operations that named `bolt` from the start.
- **Cost:** the caller repeats the request with that node.
- **Tests:** `RetryRedirectTest.rejectsSecondTargetForARedirectedNode` and `retry-redirects.test.ts`.
