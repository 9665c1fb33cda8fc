# Ending tokens

## Problem

After a reassignment the old token still read and wrote the old territory. A revocation blocked the
subject's new token too, and `reinstate` revived the old one.

## Options

None of these was timed.

| Option | Why not, or why |
|---|---|
| Check on the shards, like revocations | Exact, and needs no lease. But the token would have to travel in every kind of shard request, and backups, transaction searches and cluster changes pass no such check |
| Ask a shard in every request | Adds a round trip to each sync |
| Poll the root's shard, and use the last answer | A restarted or cut-off node accepts ended tokens. If it refuses instead, every sync depends on that shard |
| A leased copy on each node, from any shard | Chosen. One check covers all routes and both kinds of token, and a node that can reach no shard could serve no data anyway |

The lease is 2 s from the moment at which a node asked. A request starts the next read once the copy is
1 s old, so under load none waits, and an idle node sends nothing. The reply has only a digest unless
the list has changed. The command waits out the lease after every shard has logged the ending.

`iat` has whole seconds, and a script issues a token and ends the earlier ones within one. Cluster
tokens therefore carry milliseconds. One token is named by the hash of its header and payload,
because an ECDSA token has a second valid signature that anyone can compute.

## What failed

- A cluster that awaited its restore answered with an empty list, and nodes kept it for the lease. An
  ended token worked for up to 2 s after the restore. Such an answer now holds no lease.
- A shard that has split rejects a request that states no range, so after a split no node could renew
  its copy. The first symptom was a failed `cluster drain` on an overloaded machine. We blamed the load,
  and let all cluster routes use an old copy, which only hid it. `ScalingTest` then showed that syncs
  stopped too. The read is now exempt from the range check, and those routes need a current copy again.
