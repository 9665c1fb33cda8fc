# The simulator's commit gap hid a permanent stall

K65. Found by a model's reading of the simulator.

**How it showed.** `commitGapMillis` was 0 for a shard that completed no upload after a fault.

**Cause.** A gap was measured only between two verdicts.

**Fix.** The last arrival of the storm ends a gap too.

**Cost.** None.

**Test.** `StormAnalysisTest.commitGapIncludesAStallThatLastsUntilTheEnd`.
