# A replay rejected each order whose price was set in the tail

- **Found by:** a model, testing restores, with `replay_rejects_repriced_orders`.
- **Symptom:** under a `copyOf` rule, each order of a tail at a price from that tail waited. The server retried them after the whole tail, so they committed out of order, or met a later stock count and waited for a person.
- **Cause:** the rule ignores versions of a source above the upload's known past, and each upload of a replay had the epoch's first timestamp as that.
- **Fix:** the replay sends the highest timestamp of its verdicts so far. A repeated run gets the stored verdicts, and so reaches the same.
- **Cost:** 11 bytes in each request of a replay.
- **Test:** `RuleInstallationScriptTest.replayAcceptsACopyOfAPriceThatTheTailHasSet`, which failed before.
