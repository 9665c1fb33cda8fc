# A named consumer lay below the horizon

Found by a model's reading of the back office (a lead in its area), and of the backup.

**How it showed.** Every read by the consumer's name got `HISTORY_PRUNED`, and its position stopped all pruning. There were two ways:

- `/v1/consumers/create` accepted a `from` that was already pruned.
- A backup copied the consumers before its tree. A consumer that was behind for longer than the retention period caught up
  meanwhile, so the horizon in the manifest passed the copied position.

**Fix.** Creation checks the horizon. A backup copies the settings last, and its horizon is that of the pages before them.

A restore could instead raise each position to the horizon. That would silently skip events for a consumer that 0.2.0 had created below it.

A third way remained: a `from` at the very edge was pruned by a horizon that was planned before the consumer existed. The root's shard
now logs each horizon first, in the queue of the consumers' requests, and lowers it to their positions.

**Cost.** A backup takes one more round trip.

**Tests.** `PrunedConsumerTest`, `ConsumerBackupTest` and `RetentionScriptTest.keepsTheHistoryOfAConsumerThatIsCreatedWhileAHorizonIsPlanned`. All failed before their fixes.
