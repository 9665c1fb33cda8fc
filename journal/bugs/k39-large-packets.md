# A link that loses only large packets was not avoided

K39. Found by a model's reading of the [relay](../link-relay.md).

## How it showed

In the simulation, a transaction of 5 kB waited while one link dropped the messages above 1,400 bytes.

## Cause

Acks and probes are small, so they pass, and the route stays direct.

## Fix

An ack states the size of the largest message received, and counts only if that covers the largest one sent. Probes are padded to
that size, up to 9 KiB, which fills a jumbo frame. So a large message that is merely slow causes one probe and no relay. The direct
link has to pass probes of the size that it failed at before it is used again.

## Cost

Two fields of the relay's messages have changed, and a probe can have 9 KiB.

## Test

`CutLinkScriptTest.commitsAcrossALinkThatLosesOnlyLargeMessages` was expected to fail, and is unchanged.
`keepsRelayingUntilLargeMessagesPassAgain` covers the return.

On three real processes, a proxy between two nodes stalled each connection from its first read above 1,400 bytes, for 40 s of 5 kB transactions.
0.2.0 failed none, because a stalled stream loses its acks too. But it kept returning to the link: each node switched to a relay 6 times, and
9 of 313 transactions took over 0.5 s. With the fix, each switched once, and 2 of 514 did. That is one run each, on a busy machine.

## A disk that is slow only for reads

`LogLatencyMeter` measured only log writes, so such a leader kept its shards.
`SlowReadScriptTest.avoidsALeaderWhoseDiskIsSlowOnlyForReads` was expected to fail. The simulated disk has no latency, so it delays the leader's scans by 1 s.
A minute later, a read still took 1,004 ms.

`ReadProbe` now reads one block each second with direct I/O, and the meter reports the higher of the two latencies. Timing the scans was not built: a busy CPU slows them too,
and a follower has none, so the node would soon lead again. The probe misses a disk that is slow in only some sectors. It costs a thread and one read a second.

The simulated disk of that test now also reports its latency, so the test covers only the transfer. `DegradedClusterTest.movesTheLeadershipOffASlowDisk` covers the probe,
with a delay of each `pread64` of a real node.

A second model's testing delayed the probe's reads by 200 ms on one of three real nodes. A delay of 3 s changed no term, and one of 15 s moved the leadership.
A node whose file system rejected direct I/O logged that, and served.
