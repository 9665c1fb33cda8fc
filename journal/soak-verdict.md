# A checked soak, and runs for other leads

A model ran each of these once on 0.3.0, on one machine that also ran other tests.

## Saturation with pruning (K11, K14, K15, K41)

`bench/soak` with `connections=96,duration=1080`, on three nodes that shared 6 cores, with a retention of 2 minutes.
That is 18 minutes; there was no time for the intended 30.

- The check of 719,370 syncs **passed**, in about 5 minutes. No sync was retried, and the longest took 3.6 s.
- K14 reproduces: the rate fell from 877 to 989 syncs/s in the first three minutes to 465 to 588 in the last three.
- The resident memory of all nodes was 10,786 MiB in minute 3 and 11,302 MiB in minute 18, and still rose.
- Their disk use varied between 23,500 and 28,700 MiB in the last 8 minutes, with an upward trend. It was 24,200 MiB
  5 minutes after the load. The run is too short to show a bound on either.
- K15 (a fall to a third) and K41 (syncs of 4 to 10 s) did not reproduce. Their causes remain unknown.
- K11 did not reproduce: the audit of the run below took 8 s. That says little about an audit of 48 servers.

A second run lasted the intended 30 minutes, on 4 cores; docs/performance.md has its figures. Its check passed in about 10 minutes.
Resident memory rose by 5 MiB in the last two minutes. Disk use grew by 1.6 GiB a minute at first, and by about 0.4 GiB a minute from
minute 15, when compactions had begun to free space. How much of that is live orders was not measured. In 0.2.0's run on separate servers,
seeks grew from 2% to 28% of the CPU between minutes 4 and 12, and pruning took 4 to 8%.

## The key account's burst with a leader failure (K64)

`nordane.json` with the overrides `key-account-burst.json` and `key-account-burst-with-failure.json`, on 6 cores.
That is 3,010 devices, not the 30,000 of the original workload. The check found no violation in 166,788 commits and
1,091 refusals. The key account's 500 reps had a p99 of 844 ms, and 99.986% of their orders committed. The longest
wait of any device was 1.4 s.

## Large deletes and merges with heaps of 1 GB

No node ran out of memory.

| Case | Result |
|---|---|
| A JSON merge with children, a JSON delete and a device's delete, each of 150 photos of 1 MB | Committed |
| A JSON delete, a merge without children, and a merge into a node with 100 fields of 1 MB | Committed |
| A delete of 100,000 nodes with an unseen change | `UNSEEN_CHANGE` after 12 s |
| The same with 300,000 and 600,000 nodes | `LIMIT_EXCEEDED` for the facts to compare, within 2 s |

Not run: a JSON merge that copies over 80 MiB of one node's fields, and edits that waited 130 s under continuous faults.
