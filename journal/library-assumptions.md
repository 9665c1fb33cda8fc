# Assumptions about libraries

Each was checked against the library: MicroRaft 0.9 in its sources, and RocksDB 11.8 by experiment and
in the sources of earlier versions. All three were wrong. None could give a wrong answer or lose an
acknowledged entry.

## Learners count in the heartbeat quorum

`LeaderState.quorumResponseTimestamp` sorts the response times of all followers, and takes the one at
the quorum's size. Commits and leadership confirmations count only voters, so answers stayed right.
But a leader that heard only a learner kept its role and kept sending heartbeats, so its voters never
elected another, and the shard stood until the fault ended.

| Option | Result |
|---|---|
| Hide the learners' responses from MicroRaft | Its flow control and log retention need them |
| Count the responsive voters in `RaftDriver`, once in a tick | Chosen |

The first test passed without the fix. The leader still took the silent voters for current for 500 ms,
and promoted the learner, which raised the quorum to three. The tests now keep it a learner.

## A store exception terminates the node

`RaftLog` wraps it in a `RaftNodeFatalException`, and `failNode` logs it. `RaftNodeImpl.handle` swallows
what is rethrown, so the replica stayed silent for good in a process that looked healthy. Any other
throwable in a task is logged, and the node goes on with whatever it had changed.

No input is known that makes `RaftStorage` throw, since it only queues work, so its simulated test removes a field
by reflection, and `LibraryFaultTest` makes it throw in a real follower with a Java agent. A leader's append
is a direct call, whose exception always stopped the process. `RaftDriver` now checks after every task, before it
writes or sends, that the node is not terminated and that both logs have the same term and last index.
Otherwise the process stops. Restarting only the replica was rejected: its `ReplicaLog` can hold half
of the failed change.

## `rocksdb.background-errors` is cumulative

A flush waited for compaction only while that property was 0. So after one failed compaction, such as
for lack of space, flushes never waited again, and the sorted runs had no bound.

Comparing with the value at the start of the wait is not enough: a database that a corrupt file has
stopped starts no further compaction, so the value stays, and the wait never ends. The wait therefore
also writes an empty batch, which such a database refuses with its error.

The first tests hung. Their files had one key each, which RocksDB moves to another level without
reading them.

## On real processes

Reaching 32 sorted runs takes several hundred megabytes of writes, so the agent of `LibraryFaultTest` flushes before each write
instead. strace then fails one compaction with `ENOSPC`, and stalls the later ones. At `f144a83` the store grows past the
limit of 48 files, and the follower with the store exception keeps running. Both tests fail there.

## Vert.x does not chunk over HTTP/1.0

`ReplyWriter` sent every reply above 32 KiB with `setChunked`. Vert.x ignores that for HTTP/1.0, which nginx uses toward a node by default, and ends the reply by closing the connection.
A protobuf message that is cut between two fields is valid, so an aborted `/v1/read` could look like a last page. A test on a raw socket confirmed that the reply had no length. A reply
that is whole before its first byte now states `Content-Length`. The streamed ones, frames and JSON, mark their own end.
