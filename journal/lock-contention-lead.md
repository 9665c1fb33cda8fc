# Concurrent editors of one node do not starve

A model had reported that 40 editors of one node took 45 s. We ran 40 clients with five `/v1/transact` requests each, on three nodes with six shards
and a busy machine. Each row has two runs.

| Each request | All 200 took | Slowest |
|---|---|---|
| Sets the same field | 5.0 and 3.9 s | 2.7 s |
| Sets its own field of that node | 1.0 and 0.9 s | 0.3 s |
| Ensures, sets and deletes one child | 4.2 and 3.7 s | 1.1 s |
| Sets the same field of six spread nodes | 9.0 and 10.7 s | 8.6 s with its resends |

Only the last kind got errors: 24 and 19 requests had `UNAVAILABLE` for a conflicting lock. That is the documented answer after a wait for locks, and
stores nothing. The second run resent those, and each had its verdict by the third try. The 45 s were not reproduced, and nothing was changed.
