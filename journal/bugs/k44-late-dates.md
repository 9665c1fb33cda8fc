# Dates are late after a change of leader

K44. Found by a model's reading of the [cluster time](../cluster-time.md).

## How it showed

In the simulation, the first commit of a new leader was dated about 0.9 s after its acknowledgement. A read at an instant
between the two lacks it.

## Cause

A leader logs a ceiling 1 s ahead of its reads, and its successor starts above that ceiling. Dates are derived from timestamps.
They also follow a wrong majority of clocks, because the cluster has no other source of time.

## Fix

The home's leader answers an upload only once the time has reached the date of its last verdict. It holds no lock meanwhile.
Making the new leader wait before it serves would not do: a participant's ceiling also raises the timestamp, and reads would wait too.
A lead of up to 10 ms is not awaited, and one above 2 s gets a correction instead.

## Cost

The commits in the first second after a change of leader are acknowledged at its end. Speed was not measured.

## Test

`ClockScriptTest.datesTheFirstCommitOfANewLeaderBeforeItsAcknowledgement` was expected to fail, and is unchanged.

`SyncMessageScriptTest.coversEarlierCommitOfShardWhoseClockIsAhead` needed an acknowledged commit that is ahead of the time, which
is this bug. Its second device now syncs once that commit is decided, before the acknowledgement, with the same assertions.

On three real processes, the shard's leader was killed five times, with three commits after each. In 0.2.0, 6 of the 15 were dated after their
acknowledgement, by up to 0.53 s; with the fix none was. No read at an instant missed its commit in either run. The first acknowledgement
came 0.35 to 0.79 s after the kill in 0.2.0, and 0.82 to 1.02 s with the fix. That is one run each, on a busy machine.

## Steps of a majority

In two more cases, a read at an instant succeeded with the wrong snapshot. Both tests were expected to fail, and are unchanged.

**A long offset** (`readsNoOldValueAfterAnOffsetThatLastedLongerThanItsSize`). All clocks are 20 s ahead for over a minute. The correction marks only the
last 20 s as undated, so a read just after an earlier commit lacks it. The test passes without that minute.

No general fix exists. Let all nodes stop and restart. In one history they were down for an hour, and their clocks are right until they jump an hour ahead
during a second, short outage. In the other, the first outage is short and has the jump, and the second lasts an hour. All clocks show the same values in both, up to
and including their repair. Yet the commits between the outages have true dates that differ by an hour. A correction would have to refuse every earlier instant to be right in both.
That argument covers only steps that no running node sees.

**A step back** (`restoresDatesIfTheLeaderChangesWhileAllClocksAreInThePast`). All clocks go back a day, each node restarts, and the clocks return. A read at an instant before the step
then includes later commits. `CorrectionPlanner` holds the timeline from before the step only in memory, so the next leader cannot withdraw the correction.
The test passes without the restarts.

**Fix.** Each node notes the last step of over 2 s against its monotonic clock. The root's leader logs it as `ClockSteps`, also if it saw the step as a follower.
When the steps since a logged one add up to zero, within 2 s, the clocks have returned. The corrections since then are withdrawn, and a new one names the step's
timestamp. `InstantResolver` refuses the instants in between if any verdict lies there.

Giving those commits their true dates was not built. Two equal and opposite steps can also be two repairs of a drift, and the new dates would then be the wrong ones.

**Cost.** Such a period is not readable by instant, however long it was and however small the step. Timestamps stay readable. Each step takes a log entry.
The unreleased formats have a new record, and `TimeCorrection` a field that SDKs ignore.

**Tests.** Those two, `refusesOnlyTheInstantsBetweenAStepAndItsReturn` and `resolvesTheInstantsOfAnOffsetWithoutCommits`.

## What remains

A step that no leader's process has seen: `readsNoLaterValueIfTheClocksReturnWhileAllNodesAreStopped` is expected to fail. To the nodes, it equals a day of downtime
after the repair of clocks that had been a day ahead, and there the answer is right. The displayed dates of a period with wrong clocks stay wrong.
By reading, a commit in the second between a step back and its correction can get a date before the step.

A second model's testing read 60 commits at their true instants on three real processes with faketime. Wrong minorities, pauses and a new leader refused no read. After five
offsets of all clocks, from -1 day to +1 hour, no read was wrong. Beside the instants of those periods, two were refused that lay between a step forward and the last commit before it.
