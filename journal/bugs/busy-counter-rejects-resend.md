# A busy counter made a resend `LIMIT_EXCEEDED`

Found by a model's testing of the core, with the script `busy_counter_rejects_resend`.

**How it showed.** An order with 10 lines was resent after its counters had had 2.5 million additions since the backup. Each attempt needed over 120 MiB of facts.

**Cause.** The coordinator loaded every version since the backup, to learn whether one was no `add`. `CommutingRuns` helped only after a resend had succeeded in that.

**Fix.** The coordinator loads 16 versions. The field's shard reduces the older ones to one writer for each kind, epoch and signature, and for each store with pending work.
Sets, expectations and seals use the same summary.

**Cost.** A new query between nodes. The shard still scans the versions, for additions once for each home shard.

**Limit.** A resent `set` that later additions have preceded still loads all versions since the backup, if all are resends, to apply those in order.
By reading, it reaches the limit at about 2 million.
`LargeResendTest.setCommitsBehindMoreResentAdditionsThanACommitCanLoad` gets `LIMIT_EXCEEDED` with 450,000 additions by a subject of 250 characters, and is expected to fail.
It spreads them over 250 fields. With one field, each resend of 10,000 additions took about 5 s on a loaded machine.

**Test.** `RestoreTest.resendCommitsBehindMoreAdditionsThanACommitCanLoad`, which fails without the fix.
`RestoreScriptTest.expectationFailsBehindNewWorkThatManyResendsHaveFollowed` checks that the summary keeps an old writer.
