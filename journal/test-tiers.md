# Tests in tiers, and the modules

## Problem

The only test command took about 19 minutes. It ran eleven Maven processes whose patterns were balanced by hand. JUnit, the seed runner, Vitest and each node also sized themselves
from all cores. The tests of the server and the SDK that start nodes were in `cli` and `simulator`, so no module could be tested quickly.

## Options for the process tests

| Option | Result |
|---|---|
| JUnit's parallel classes in one JVM | Not tried. The classes that share one cluster change its rules and read its feed, so they cannot run at the same time |
| **Surefire's forks** | Each fork takes the next class, and has its own shared cluster. `PortRangeSelector` gives it a part of the ports, because the port of a killed node looks free |

Nodes of tests now get the C1 compiler and four processors through `nomadtree.nodeJvmOptions`. Before, only two base classes set the first. Its gain was not measured alone. `JAVA_TOOL_OPTIONS` would need no
property, but each JVM then prints a line that the tests of error messages would see.

The quick tier took 199 s with one JVM for each module, of which the simulator took 156, and 143 s with forks. Both are single runs with a full compilation, on 32 cores at a load of 20 to 45.

The full run, in a fresh clone on 32 otherwise mostly idle cores, took 737 s and 711 s, against 1,148 s for 0.3.0. It uses about 210 minutes of CPU. Its first four minutes are the launcher's build and the
linters, during which most cores idle. Beside other work at a load near 280 it took 1,655 s without the Java linters.

## Two failures of the first full runs

- A test of repeated taps crashed Chromium's renderer once, on an idle machine. It dated its taps 0.84 s back, which on a fast run was before the page had loaded. Dating them 5 s further back crashed it in the one run that we tried.
  The taps now start at the present, and are sent when their times have passed. The first suspect, the new blobs in IndexedDB, was wrong.
- `ArchiveSimulationTest` requires each rare event 10 times, and its 25 seeds gave 9 interrupted restores after an unrelated change. It now runs 40 seeds, which give 17.

## The back office in the simulation

Its requests block on virtual threads, and a rewrite as futures would have doubled their code. The simulation gives those threads its own scheduler instead, through a constructor that the JDK does not export.
Two seeds at a time deadlocked on the log's lock, because one simulation then woke a thread of the other, so they run in turn. With `synchronized` for that, one run hung with
a monitor that no thread held: a virtual thread that unmounts probably takes its carrier's monitors with it.

The first 60 seeds found a wrong answer. Of two overlapping retries from the inbox, the second listed the first one's node as a conflict, and no resolution. It had read the resolution before its snapshot, and now reads it afterwards. A revert had the same fault, and answered `unchanged`.

## Modules

- `LocalCluster` is in the module `admin`, and keeps its package, because docs/cli.md names it to users. For the same reason `NodeId` and the SDK's other public types stay in `io.nomadtree.core`.
- That package and its children `codec` and `view` use each other, so `core` has no enforced layers. The server's are read from docs/architecture.md, so the two cannot differ.
- NullAway does not see `@Nullable` on a nested type in another module's class file. One method of `ClusterDirectory` suppresses it.
