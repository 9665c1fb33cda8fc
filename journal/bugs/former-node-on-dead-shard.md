# A former child on a dead shard blocked an outbox

Script: `former_child_on_dead_shard_blocks_outbox`. Found by a model's testing of the core. No release has the bug.

**How it showed.** After a backup, a device took a name, or deleted a parent, that a node on a dead shard had left. Its syncs failed for the
whole outage.

**Cause.** The receipt lists such former nodes, so the commit read their headers under a lock. Only a size limit dropped these optional facts.

**Fix.** A lock for an optional header counts as avoidable, like one on an ancestor. Once its shard has blocked the upload, the next attempt
omits the former nodes of that shard, and keeps the others. The leader's list of unanswering shards is not used, because it can outlast the outage.

**Rejected by reasoning.** Listing the node unread: the resend would wait for ever for a node that the office had inserted.

**Cost.** The upload spends one failed attempt on the shard. If a restore loses both this commit and the omitted node's insert, and this one is
resent first, that insert can wait in the inbox.

**Test.** `DeadShardScriptTest.receiptOmitsOnlyTheFormerNodeOnTheDeadShard`.

**Open.** `RestoreGapScriptTest.insertCommitsBehindAReuseOfItsNameDuringAnOutageOfItsShard` shows the waiting insert, and is expected to fail. It passes without the outage.
