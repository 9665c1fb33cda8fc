# Dates are late after a change of leader

K44. Found by a model's reading of the [cluster time](cluster-time.md). Open.

## How it showed

In the simulation, the first commit of a new leader was dated about 0.9 s after its acknowledgement. A read at an instant
between the two lacks it.

## Cause

A leader logs a ceiling 1 s ahead of its reads, and its successor starts above that ceiling. Dates are derived from timestamps.
They also follow a wrong majority of clocks, because the cluster has no other source of time.

## Possible fixes

None was attempted. A new leader could wait until the time reaches the ceiling, which adds up to 1 s to a failover that
takes about 0.1 s.

## Test

`ClockScriptTest.datesTheFirstCommitOfANewLeaderBeforeItsAcknowledgement`, which is expected to fail.
