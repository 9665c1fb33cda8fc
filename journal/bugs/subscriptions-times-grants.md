# Many subscriptions under many grants exhausted the heap

Script: `core/subscriptions_times_grants`. Found by a model's testing of the core server.

**How it showed.** A token with 500 read grants sent eight syncs, each with 10,000 subscriptions of `/`. The node exited with its default heap full.
One sync with 9,000 long excluded paths took 16 s.

**Cause.** A subscription above the grants becomes one for each grant. A sync checked the limit only after it had built all five million, and
`/v1/watch` and `/v1/register` never did. The excluded paths were parsed again for each grant.

**Fix.** `Grants.narrow` takes the whole list for all three routes, and stops at the limit. It parses each excluded path once. No attempt failed.

**Cost.** The two other routes now reject the subscriptions that a sync always rejected.

**Test.** `ManyGrantsTest`. Only the script measures the excluded paths.

A second model's testing reran the script, and synced a Java device with 500 granted accounts and up to 10,000 narrowed paths. At 10,500 the download
was rejected, as in 0.2.0, and the outbox still got its verdicts, also in a store that had never synced.
