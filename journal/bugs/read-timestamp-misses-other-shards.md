# The timestamp of a default read could precede acknowledged commits

- **Found by:** a model's review of the promises. It was a known issue of 0.4.0.
- **Symptom:** `/v1/tree` or `/v1/nodes` without `at` returned a timestamp, and a read of another node at it lacked a commit that had been acknowledged before both. The console's tree page reads that way.
- **Cause:** the read guessed its timestamp from the cluster's time, and checked the guess only at the shards that it called. Another shard's timestamps can be ahead.
- **Fix:** the read first probes all shards, in one round that concurrent reads share. It needs none of them: after 1 s it goes on, and the reply has `isPartial`. `partial=true` leaves the probe out.
- **What no fix can give:** a commit on one shard needs no other, so while that shard is down, two histories that differ only in its last commit look alike. A read then either fails, as `at=latest` does, or returns a timestamp that can precede that commit, and says so.
- **Rejected by reasoning:**

  | Option | Why not |
  |---|---|
  | No timestamp in the reply | A program that passes it as `base` would then pass nothing, and lose its validation silently |
  | A marked timestamp that other shards refuse | Programs and the console sort and decode the 16 digits, and whether a read works would depend on the placement of nodes |
  | Each commit tells a quorum of shards before it is acknowledged | It adds a round to each sync, for the office's benefit |

- **Cost:** a default read has one more round, with a message to each node and a confirmation of each leader, as `at=latest` has. Beside a stalled shard it waits for up to 2 s. Not measured. Histories, `/v1/transact` and syncs return no such timestamp, and are unchanged.
- **Tests:** `OfficeFaultScriptTest.timestampOfAReadCoversAnotherShardThatIsAheadOfTheClocks`, of whose six cases four failed before, and `readReportsATimestampThatLacksAShard`.
