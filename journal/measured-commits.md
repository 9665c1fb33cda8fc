# The commits behind the published figures

[Performance](../docs/reference/performance.md) states the latest figure of each measurement. They come from these commits.

| Measurement | Commit |
|---|---|
| Release 0.4.0, with the archive | `0e99824a` against `6f69a246` |
| Steady workload against PostgreSQL | `7dbfd1b8` |
| Storm against PostgreSQL | `659992bc` |
| A million simulation seeds; the independent check | `7dbfd1b8` |
| A full repricing; doubling during a storm | `517689f` |
| Download size | `517689f` and `e484101`, one run each |
| Backlogs, outages and sick nodes | Several; see [Congestion collapse](congestion-collapse.md) and the entry of each fault |
| Orders under heavy back-office activity | `4413cca` |
| [The download's round](download-round.md) | Its first step against `d4b56c7`, as `ef38f6b` before a rebase; the scan's profile at `4408ae2` and the disturbances at `64489a6`, likewise |
| Large inputs | `20d560d` |
| Large data | Loaded at `c2c2b982`, which is `e84e1fe9` before a rebase, and its devices too. For the storms, the nodes were restarted at `3dfdff1f` |
| Scaling out; the morning sync | `9d1a947e` |
| A zone lost, on 12 servers | Nodes at `9d1a947e`, devices at `7dbfd1b8` |
| Cold data | `9d1a947e`; reassigned accounts `b7abfe3f` |
| Busy key account; repricing during a storm | `7f7c1545` |
| Outage; backup and restore on six servers | `fef66642` |
| Soak | `b7abfe3f`; with the old stored format `fef66642` |
| Other features | `7dbfd1b8` against `f144a83` |

## The morning sync against the baseline

The [baseline](baseline.md), `8f5833f`, had a p99 of 1,448 ms and 2,813 CPU seconds on a busy
machine, so the ratios of 0.04 and 0.35 overstate the gain. Cut to 2,000 devices, on an idle machine, its
p99 was 105 to 113 ms.
