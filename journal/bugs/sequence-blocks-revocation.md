# The outage of one shard kept a revocation from all shards

Script: `revoke_during_outage`. Found by a model's testing of [the sequences of clients](late-request-undoes-revocation.md). No release had it.

**How it showed.** One of three shards was down. `devices revoke` exited with 1, and no node rejected the subject. The same request without a sequence
also failed, but the other shards stored it, and the subject then got `DEVICE_REVOKED`.

**Cause.** `/v1/sequence` needed a number from every shard, so the command never sent its request.

**Fix.** The sequence has the numbers of the shards that answer. The request runs on those, and still fails as a whole. A shard without a number
never runs it, and answers `SEQUENCE_EXPIRED`. The script now passes on real processes.

**Cost.** None.

**Test.** `LateCallTest.revokesOnTheReachableShardIfAnotherHasNoLeader`, which failed without the fix.

A second model's testing on real processes paused and killed a shard's only node, and split shards between a sequence and its use. The subject stayed revoked,
every late copy failed, and no partial sequence reported success. The console's button also revoked during the outage, but only on a page that had loaded
before it, because the listing needs every shard.
