# Work that asked every shard

## Problem

A stress test of 0.3.0 at 48 nodes and 192 shards counted 1,907 polls a second on each node with a live-update stream, 10,500 messages a second for one waiting
feed consumer, and about 200 calls for one JSON transaction or the read of one node. Each of those failed while any shard was down.

## The first idea, and why it failed

One mechanism was to replace all of that: leaders push their *closed timestamps*, and a node reads at the lowest. It gives neither thing that the callers need.

- A closed timestamp must be logged, or the next leader could commit below it. Pushing one continuously makes every idle shard write twice a second.
- A pushed value is always late, so a read at it can miss an acknowledged commit. The lowest one also stops with any shard that is down.

The callers have three different needs, and each got the smallest mechanism for it.

| Need | Mechanism | Rejected |
|---|---|---|
| To learn that something has committed | Notices: hints that a node pushes for all its leaders. A gap in the batch numbers is fetched with the former poll's call | A long poll for each node: it doubles the messages of a busy cluster |
| An answer from every shard | The router's batches: one message for each node, and one reply, which waits up to 30 ms for a slow shard | A tree of relays: 100 nodes do not need it |
| A fresh read of a few nodes | `LatestRead`: guess the timestamp, probe the shards that are called, and repeat if one is ahead | A timestamp oracle: a call in each commit. Trusting the clocks: no promise may |

`LatestRead` guesses 5 ms ahead of the time. A busy shard would otherwise commit between the guess and its probe, and nearly every read would run twice. That figure is
reasoned and not tuned. A read with further pages still probes all shards, because its token fixes the timestamp before those shards are known.
`/v1/read` keeps its old default, since the importer and the backup use a root read's timestamp for the whole tree.

A listing leaves out a dead shard only on request. A program that looks up an order would take an empty page for "never arrived", and enter it again.

## Counts

`OfficeMessageScriptTest` with `-Dnomadtree.nodes` and `-Dnomadtree.shards`. The simulation's counts do not depend on the machine. Those of 0.3.0 are from processes.

| | 0.3.0: 48 nodes, 192 shards | Now | Now: 100 nodes, 1,000 shards | Processes: 12 nodes, 48 shards |
|---|---|---|---|---|
| Calls to read one node | 196 | 6 | 4 | 6 |
| Calls for one JSON transaction | 200 | | | 9 |
| Messages of an empty inbox page | 669 calls, with entries | 95 | 202 | 22 |
| Polls a second on each node with a stream | 1,907 | 0 | 0 | 0 |
| Notices a second on each such node, idle | | 31, before the fix below | 35 | 5.3 |
| Messages a second for a waiting consumer | 10,500 | 31, likewise | 34 | 5.7 |
| Messages of a page with one event; with the archive | | 96; 213 | 200; 441 | |
| Raft messages meanwhile | | 412; 1,738 | 2,159; 7,411 | |

At 100 nodes the script's bound of 200 for the inbox fails by 2.

The Raft messages of a page and of a listing still grow with the shards: each logs a ceiling up to twice a second, or confirms its leader. A longer lead of the ceiling
would save those, but the next leader starts at it, and its commits would get wrong dates.

The archive's round also searched the previous manifest once for each shard, which was quadratic. A slow root made each node ask all shards for the token endings, and so did each start for the epochs.

## Wrong guesses

- Renewing all subscriptions after 2 s without a notice was meant for an isolated node. An idle cluster's renewals came in one burst, so it triggered every 3 s: 31 messages a second on each of 48 nodes.
  Now one node is asked first.
- The first fetch of a gap sent no key range, so every shard rejected it as stale. The script with a lost notice found that.

## The CPU of the feed

A consumer added 4.5 ms to a sync. The goal was 1 ms. **It is missed, and no gain is shown.** Three alternating runs of `bench/measure-sync --server-cores 0-11 --devices 8000` on an idle machine:

| | CPU ms for each sync | Allocated MB | Syncs a second |
|---|---|---|---|
| Without `--feed` | 10.93, 7.47, 6.73 | 2.4 | 762, 1,253, 1,377 |
| With it | 13.07, 12.79, 13.27 | 5.9 | 1,105, 1,150, 1,159 |

That is 5.6 ms between the medians: 2.3 on the virtual threads that format, and about 2.5 on the workers. The 4.5 came from another harness, and the code before these changes was not run in this one.
Two changes are in those figures, and neither was measured alone: operations are written without a tree of objects, and each event is formatted in one pass instead of five over the page.
A profile on a busy machine, between the two, was flat and showed mostly cache misses. Of the feed's samples, 18% read and decoded chunks, which happens once for the keys and once for the page.

We did not check whether the consumer kept up. If it did not, the measured half also paid for its backlog, and the shards listed more than each page took. Next: profile the workers at saturation,
list keys without decompressing, cache headers across pages, and write the JSON from the stored bytes without parsing them.

Keys are now listed by each shard's share of a page, and again only where a list ends first. Before, a consumer that was behind made each shard read up to 1 MiB for each page of 4 MiB.

## The office's trial

`GuardTrial` and `DraftForwarding` repeat the evaluator's rules for the listing of a retry's conflicts. They stay, because both ways to run the real evaluator were worse than 300 lines of duplication.

| Way | Obstacle |
|---|---|
| Trial uploads, as for waiting work | The evaluator stops at the first failure, so an order of 20 lines below a deleted account takes 20 rounds with locks. `Replayer` also needs each answer before it builds the next operation |
| `Guards` on the office's snapshot | They read `TreeFacts`, which only the coordinator's locked rounds fill, at the latest state. A consent is bound to a snapshot |

The second becomes right once facts can be read at a timestamp without locks, and the evaluator can go on after a failed operation.

## Pages on many shards

One consumer read 4,600 events a second from 192 shards. We took that for the cost of an event, but it is mostly the cost of a page: it lists keys in up to six rounds, loads the transactions, and then loads headers in one round for each level
of the tree. Each round waits for the slowest node. With `curl` on 24 idle servers of 2 cores, in the last six of 25 pages:

| `limit` | Events of a page | First byte; last byte, in ms | Events a second |
|---|---|---|---|
| 2,000 | 403 to 2,000 | 91 to 175; 110 to 326 | 6,400 |
| 10,000 | 8,996 to 9,196, which is 4 MiB as stored | 284 to 328; 393 to 471 | 21,000 |

The simulator's consumer now asks for 10,000, and the manual says so. That is a change of the method, and no gain of the server. A storm of 667 syncs/s makes 35,000 events a second, so one consumer still falls behind.

A page of 1,000 inbox entries took 1.9 s on 48 such servers, because each shard read 312 transactions for its keys. A shard now lists 35 there, and all list more only if that leaves the page short.
