# Records, heads and segments

## Problem

A cold sync made 75 to 194 disk reads, and four fifths of them loaded a partition. [Partitions as logs](partition-logs.md) stored a
checkpoint, but nothing said whether records followed it, so each load made a seek, and a seek reads a block of every sorted run that has the
partition. A partition above 512 KiB had a second layout, with five keys for an order on each replica and caches of its own. Values lived
in records, packs, checkpoints and index keys, all of which a backup and an [erasure](erasure.md) had to understand.

[The architecture](../docs/internals/architecture.md#storage) describes the result.

## Options

Only the last row of each table was built. The others were rejected by counting reads and bytes.

| How a load learns that it needs no seek | Finding |
|---|---|
| A list of the records after the checkpoint | An account gets a commit every three days, so the listed records lie in as many runs, and each get is a disk read |
| A head in each commit's log entry | About 2 KB for each account, which is more than its records, and it is paid during the morning's peak |
| Each replica updates resident heads, as in the spike's layout F | Three times the CPU and memory, and a follower must read its disk when it applies a record beyond the memory limit |
| **The leader writes heads back later, and a marker says that one is stale** | A follower writes one empty key when a partition becomes dirty. A busy partition pays for one head a minute |

| The index of a large partition | Finding |
|---|---|
| Keys in RocksDB | The second layout |
| One level of pages, rewritten in place | Block keys are random, so each order rewrites a page |
| **Immutable segments, merged by size up to a limit** | The limit makes each merge one log entry, so no merge has to survive a change of leader |

| What replaces expired records | Finding |
|---|---|
| Index entries | A second form of the truth. A backup without a snapshot misses entries that a merge moves behind its position |
| **The same records without their replaced field writes** | A backup, an erasure and a rebuild read records only, and the index can point to a block instead of copying it |
