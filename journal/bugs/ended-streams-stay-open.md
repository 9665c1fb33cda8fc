# In Node.js, ended watch streams stayed open and blocked uploads

- **Found by:** a model's testing of the clients (`stopped_streams_block_sync`).
- **Symptom:** after 63 changes of the subscriptions, the subject was at its limit of 64 concurrent requests, and an order stayed pending. After `close()`, the process did not exit.
- **Cause:** the SDK ended a request only by aborting its signal. With `redirect: "error"`, the `fetch` of Node.js 20 does not pass that abort on to a body after a garbage collection. The bodies of error replies and of the `/health` probe had the same fault. A request without a reply did not.
- **Fix:** all requests use `fetchReply`, which cancels the body's reader on an abort. `redirect: "manual"` was not chosen: it relies on the same internals, and changes what a redirect looks like in a browser.
- **Cost:** none.
- **Test:** `ended-requests.test.ts`. The cases of a stream, an error and a probe failed before the fix.
