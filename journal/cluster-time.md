# The cluster's time

## Problem

One follower's clock was set a day ahead for 3 s while a first sync ran through it. Afterwards a read at
an instant one second after a commit returned the old value with status 200, and every later commit was
dated tomorrow. A jump to 2100 left the cluster at the highest timestamp, in 2092.

Three places trusted one wall clock. `ClusterClock.getKnownPast` took it as a past timestamp, and a new
device's registration read the tree there. `ReadGate` made that read a durable ceiling. `Leadership`
issued timestamps from it. A hybrid logical clock keeps the maximum, so the worst clock won for good.

## Preventing it

None of the other options was built.

| Option | Verdict |
|---|---|
| Stop a node whose offset exceeds a bound | A wrong clock becomes a node failure, and timestamps issued before the detection stay |
| Reject timestamps that are too far above the receiver's clock | One clock that is behind then rejects right ones |
| One node gives the time | It can be the wrong one, and is a global dependency |
| **Each node bounds the time by a majority of readings** | Chosen |

A reading is an interval, because of its round trip. With a right majority, the time lies between the
highest value that a majority has reached and the lowest that a majority has not exceeded. A node keeps
an offset from its monotonic clock and moves it only into those bounds. That one rule gives the median
when all answer, and holds the time when one node is down and another is wrong.

Readings are not simultaneous. If node 1 is corrected just as node 2 goes wrong, an old reading of the
first and a new one of the second form a majority that never existed. So a step needs readings that were
requested a second after its first sign (`ignoresClocksThatAreWrongInTurn`).

The first version let a leader that had no readings yet commit on its logical counter, on the guess that
an election always outlasts a clock exchange. `RestoreScenario` disproved it: a new cluster's first commit
was dated 2025, so its device dropped it as older than the 30 days that it retains. Uploads now wait.

The ceiling was a second cause: it was logged 1 s above the timestamp read, and a new leader starts
there, so leader changes in quick succession could add up their leads. It is now 1 s above the time.

## Repairing it

Devices hold timestamps as bases and cursors, so none can be rewritten.

| Option | Verdict |
|---|---|
| Store a date with each commit | Reads at an instant then need a second index on each shard, and histories a date in every version |
| Wait until the time catches up | A day of wrong reads, or 65 years |
| **A piecewise mapping from timestamps to dates** | Chosen. One small record on the root's shard, which the clock messages spread |

From 2092 only 2.2 years of timestamps are left, so a correction also has a scale: there, a millisecond
takes 32 steps of the counter instead of 1,024, which lasts 52 years. A quarter of the rest is reserved,
because the same fault can come again.

The true dates of the commits that ran ahead are lost. The first plan resolved an instant in that period
to the state before the jump, which is again an old value with status 200. The resolver now looks up the
next verdict, and fails if that is undated.

The correction is automatic, because an operator's command would leave wrong dates until someone runs it.
The price: a majority that steps *back* looks exactly like one that was repaired, and the correction then
declares true history undated. If the clocks return, the planner withdraws it. That needs the same leader
to see both steps.

## On five machines

One node's clock was set a day ahead with `date` for 12 s, and a new device synced through it. Then a value
was committed and read at the instant one second later.

| Build | The read | The commit's date |
|---|---|---|
| Release 0.1.0 | Lacked the value | The next day |
| This design | Had it; `clock_error_seconds` was 86,399.999 during the fault | Right |
| This design, started on that release's data | Had it | Right. The misdated commit got the time of the correction |

A first attempt did not reproduce the fault: its device subscribed to the root, so registration read no path.

## Issued timestamps that became "future"

In a large run of the simulation, 13 seeds failed with `FUTURE_TIMESTAMP` for a timestamp that the cluster
had issued. In 10 of them it was a base, so valid work got a permanent `invalid` verdict.

A node whose time is below a timestamp asks the shards before it rejects it. They answered with their last
commit. But two kinds of timestamp come from the time and lie above every commit: that of a read at an
instant, and the watermark of an idle scope. After a restart or a step back, nothing vouched for them.

| Option | Verdict |
|---|---|
| Retry such a transaction instead of giving a verdict | A base that is really in the future would block its queue for good |
| Answer with the ceiling | Not built. A read at the ceiling raises it, so a client could push the timestamps ahead |
| Log each such timestamp as the shard's last commit | Not built. It costs a log entry for each of these reads |
| **Answer with the leader's logical clock** | Chosen. It covers each read of the term, and starts at the ceiling, which covers those of earlier terms |

A download with an empty scope reads no shard, so it now has one log a ceiling when its watermark rises.

Our first tests of a base passed without the fix, for two reasons. A cursor's signed watermark already
counts as proof, so the tests now upload without a download. And with a short retention the shards log
their clocks every 200 ms, so the upload has to follow the restart at once.

## What remains

- While a majority is wrong, dates follow it. A jump of over 30 days also makes devices drop the commits
  that they retain for a restore.
- If all clocks were an hour ahead for a day, only the last hour's commits are known to be misdated.
- With 32 steps a millisecond, over 32,000 transactions a second would run ahead again and cause
  further corrections. This is arithmetic, not a measurement.

## Tests that had to change

`commitsWriteAboveEarlierReadFromShardWithFastClock` made one shard's timestamps lead by setting one
clock, which no longer has an effect. It now sets all clocks, lets only one node read the others, and
asserts that the lead exists.

## The tests against the last release

`WrongClockTest` was run on a copy of `f144a83`, with only `LocalCluster.setNodeEnvironment` added. Both tests failed, but early: one
because the node with the wrong clock rejected a valid token as expired, and one on a metric that did not exist yet. With tokens
that outlast the jump, and without that metric, both reach the wrong answer: a read at an instant after the acknowledgement returns
the old credit, 0, in place of 1 and 3. `ClockScriptTest` calls classes that the release lacks, and was not run there.
