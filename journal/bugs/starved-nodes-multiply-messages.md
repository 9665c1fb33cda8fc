# Nodes that lacked CPU sent ever more messages

- **Found by:** a model, with [48 nodes on 8 cores](../one-large-fleet.md#results-on-separate-machines). N50.
- **How it showed:** each sync came with 641 calls for the token endings, and 11,108 relayed messages or probes.
- **Causes:** three loops took slowness for a failure, and answered it with more messages.
  - For each slow call, a node asked all replicas of the shard who leads every 50 ms, whether or not they had answered.
  - A peer whose ack was 1 s late got 16 probes a second, each time again.
  - A read of the token endings went on to all shards once the first four had no leader, also if a later one had.
- **Fix:** a replica has one question outstanding, for up to 0.5 s. A late direct ack doubles that peer's timeout, up to 4 s. The read grows threefold, and only while no asked shard has a leader.
- **Measurement:** in the simulation, 12 nodes with 48 shards read the token endings once a second, and each message took up to 1.5 s. The figures are messages a second of one node.

  | | Questions for leaders | Their answers, and other calls | Probes, acks and relayed messages | Token endings | Raft |
  |---|---|---|---|---|---|
  | Before | 63 | 68 | 129 | 3.9 | 124 |
  | After | 21 | 23 | 50 | 5.2 | 127 |
  | Idle, without delays | 0 | 0 | 13 | | 50 |

  That run does not reach the growth of the calls for token endings, so the third change has no measured gain. The 48 starved processes were not run again.
- **Wrong guess:** that the calls for token endings were the load. The questions that each slow call causes were 16 times as many.
- **Cost:** for up to a minute after a peer has stalled, a failure of the link to it is noticed after 2 or 4 s instead of 1 s. A lost question for the leader is repeated after 0.5 s.
- **Limit:** elections still raise Raft's messages 2.5 times. An idle node sends 72 messages a second, of which 50 are the heartbeats that the failover in 0.4 s needs.
- **Test:** `FixedTrafficScriptTest.slowMessagesCauseFewProbesAndQueriesForLeaders`.
