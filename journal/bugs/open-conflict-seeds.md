# Four seeds of `ConflictScenario` fail

Found by a model's run of about 64,000 seeds from 84000001, and 30,000 from 85000001. They are open. No cause was established, no fix was tried, and none ran on real processes.

| Seed | Report |
|---|---|
| 84053383 | A merge discards a node that its author was not shown. The node is in the merge's `observed_nodes`, so the checker's view may be wrong. A merge had forwarded its insert |
| 84018939 | A resend of `ensure`, `delete` and `ensure` of one node is `BASE_LOST`, because later work was resent to it. The checker expects a commit |
| 84049809 | An insert is `NOT_AUTHORIZED`. The checker expects `NODE_REDIRECTED` |
| 85011775 | A write is `GUARD_FALSE_AT_BASE`. The checker expects `BASE_LOST` |

The first two fail at ecced2c0 too.

**Tests.** `DeterministicSimulationTest` runs each seed as an expected failure. A change to the code can shift a seed.
