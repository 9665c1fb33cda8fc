# Two wrong clocks of five became a majority

Script: `known/dead_nodes_clock_majority`. Found by a model's testing of the known bugs and leads.

**How it showed.** With two nodes down for `--replace-after`, two clocks that were 2 days ahead moved the cluster's time, and new tokens were expired.

**Cause.** A dead node no longer counted as a clock, so two of the remaining three were a majority.

**Fix.** A node counts until it is removed.

**Cost.** Availability: if half of the nodes or more are dead, and all others restart together, commits wait until the dead ones are drained or return.

**Test.** `ClockScriptTest.ignoresAWrongMinorityWhileOtherNodesAreDead`.
