# Downloads from a busy partition

## Problem

In `bench/workloads/busy-key-account.json`, 1,500 reps put their orders and visits into one account, and
carry it without either. The p99 of a sync was seconds, although verdicts stayed fast: 3,556 ms against
116 ms in one run on a busy machine. Without the visits it was normal.

A busy partition's inserts come in pages that all devices with one scope share, but only if no header
changed in the device's range. The first visit `ensure`s the node `visits`, which is a header. From then
on each device read every change record of the storm for itself, and discarded nearly all. The cost was
devices times transactions. One deleted or renamed order would have had the same effect. The cause came
from reading the code, and a script that counts cursor steps confirmed it; no CPU profile was taken.

Two more costs did not follow what a device receives: it visited every changed field of the partition,
and every link to another partition, also below excluded nodes.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Treat a first `ensure` as an insert | Kept, for devices that carry the orders. Alone it fixes this workload and no other mix |
| Compare the carried subtree at both watermarks | Costs the size of the scope, however little has changed |
| One filtered summary for each scope | Reps with a subtree each would read the whole range each |
| **Index the partition's summary by position in the tree** | Chosen. One pass serves all scopes, and the storage format is unchanged |

Each change marks the edges above its node. A download descends along the marked edges that its scope
carries, and hands the commits and fields that it finds to the existing code. If it would visit over a
sixteenth of the index, it reads everything as before, which keeps the shared pages.

| Change | By itself, in `BusyPartitionScriptTest` |
|---|---|
| Selection | 409 cursor steps for a download after 400 excluded orders without it, under 200 with it |
| A scope of up to 256 edges finds its own links | Under 500 cursor steps beside 2,000 excluded links; not measured before |
| At most all but one thread of the pool on one partition | Not measured by itself |

## Result

Three 4-core AMD EPYC virtual machines with TLS and 6 shards, and 8 cores for the devices. The first three
rows alternated on the same machines, and the others ran on three more. CPU is
that of all server processes during the storm. No run had a violation.

| `busy-key-account.json` | p99 of a sync, ms | CPU for each sync, ms |
|---|---|---|
| Release 0.1.0 | 4,033, 2,104, 6,248 | 61.6, 47.3, 63.7 |
| With the selection | 126, 92, 108 | 32.2, 26.3, 26.8 |
| The same with `no-key-account.json` | 99, 102, 99 | 22.9, 24.8, 26.0 |
| 5,000 devices, no key account | 100 | 24.0 |
| `4000-key-account-reps.json` | 71 for its reps, 74 for the others | 23.8 |
| `mix` 12, 8, 30, 0.5 with `boundedAdd`; without the account | 88; 145 | 26.9; 27.9 |
| `mix` 1, 20, 0, 0, twice; without the account | 110, 122; 126 | 29.8, 30.7; 26.5 |

The release also lacks other changes of the same day. The simulator cannot move or delete inside a key
account, so those mixes are covered by the script's counts and the checker, not by timings.

## A bug in the first version

A move marked the node's path before and after the commit. A node that one commit inserted and moved had
no path before it, so a scope that carried only its first parent saw no header change, and got the node.
The random script had one change in each transaction and missed it; `ConflictScenario` found it at seed
20,340. The script now mixes changes, and failed for 91 of 120 seeds before the fix.

## What remains

- The first download of a range reads all of it, once for each leader.
- A scope with over 256 edges still lists all links of its partition.
- A summary above a tenth of the tree cache is dropped. [A small scope is then compared](bugs/large-summary-reads-all-changes.md), and a large one reads the whole range.
