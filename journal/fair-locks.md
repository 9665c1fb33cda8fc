# Fair locks

With 10 ms between the nodes, a repricing of two busy products, the freeze of a key account, or a repricing beside orders that take turns got no verdict while the orders went on.
The causes were [three](bugs/two-busy-keys-starve-upload.md) [separate](bugs/later-round-passes-waiter.md) [rules](bugs/waiting-holder-counts-as-in-doubt.md) of the lock table.

## The design

| Rule | Why |
|---|---|
| Waiters are ordered by the arrival of their upload, across rounds, attempts and the resend after a lock timeout | A retry used to go to the end of the queue |
| A waiter claims each key that has ever blocked it | The set of claims only grows, so the waiter needs at most one drain for each key |
| A younger request passes a claim if it commutes with it | A claim now outlives its conflict, and would otherwise serialize orders on a key that is free again |
| A later round passes only a waiter that is blocked by its holder | That avoids the deadlock, and the blockers are a set that only shrinks |
| A timeout in a later round does not count as a retry | The next attempt takes that round's locks in shard order, so it is progress |
| An ordered attempt waits 2 s plus the upload's age, up to 20 s | With equal timeouts, the holders that wait on the next shard always outlast the waiter behind them by a round trip |
| A holder is in doubt if its coordinator has not answered for 1 s, or if it outlasts its own lock timeout by 3 s | Without the second condition, one exclusive request behind a holder on a stalled shard would stop all orders on that key |

Only `PrepareRequest.priority` is new, and nothing is logged. A participant of 0.4.0 ignores it and keeps its old rules. A request from 0.4.0 counts from its arrival at the participant.

## Options that were not built

These were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Claim all keys from the start | It takes one drain in place of several, but each waiting order would block its other lines, which lengthens the queues when products sell out |
| Wound-wait | A participant never aborts a prepared attempt by itself, so it needs a new message that 0.4.0 lacks, and it discards the work of orders |
| No timeout for ordered attempts | They cannot deadlock, but overload would then never return an error to the device |

## Results

In virtual time with 10 ms between the nodes, from `LockFairnessScriptTest`. "Over 15 s" is where the test ends.

| Upload | Before | After |
|---|---|---|
| Reprice two busy products | Over 15 s | 138 ms |
| Move two key accounts | Over 15 s | 155 ms |
| Freeze a key account | Over 15 s | 159 ms |
| Move the survivor of a merge | Over 15 s | 190 ms |
| Reprice beside 90 reps who take turns on another shard | An order took over 15 s | 4.8 s |

In the same simulation, 24 reps started 934 commuting orders in 3 s before and after. When they took turns on one key, they started 289 and 288 in 10 s. CPU per sync was not measured.

## Costs and limits

- Orders on a key wait while an older exclusive request waits for that key's holders: for up to 20 s if those take turns elsewhere, and for 3 s past their lock timeout if they wait for a stalled shard.
- An upload that times out on a lock fails after about 14 s in place of 3 s, and occupies one of its coordinator's attempts for longer.
- If the holders of a key each wait for over 20 s, an exclusive request can still time out in every attempt.
- A leader forgets the ages when its term ends, and after 10 minutes.
