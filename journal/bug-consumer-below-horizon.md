# A named consumer lay below the horizon

Found by a model's reading of the back office (a lead in its area), and of the backup.

**How it showed.** Every read by the consumer's name got `HISTORY_PRUNED`, and its position stopped all pruning. There were two ways:

- `/v1/consumers/create` accepted a `from` that was already pruned.
- A backup copied the consumers before its tree. A consumer that was behind for longer than the retention period caught up
  meanwhile, so the horizon in the manifest passed the copied position.

**Fix.** Creation checks the horizon. A backup copies the settings last, and its horizon is that of the pages before them.

A restore could instead raise each position to the horizon. That would silently skip events for a consumer that 0.2.0 had created below it.

**What remains.** A `from` at the very edge of the history can be pruned by a horizon that is already on its way to the shards. The first read then says so.

**Cost.** A backup takes one more round trip.

**Tests.** `PrunedConsumerTest` and `ConsumerBackupTest`. Both failed before the fix.
