# One order in doubt stopped all orders of its warehouse

- **Found by:** a model, testing the area of limits (`in_doubt_lock_stops_commuting_orders.py`).
- **How it showed:** two nodes of a copyset died during an order. The other reps' orders for that warehouse committed until 124,000 to 146,000 were in, and then failed with "another commit holds a conflicting lock".
- **Cause:** a fold stopped below the oldest prepared attempt, so the tail grew with each order. Once its index exceeded the pool for tails, each read that needed it waited for a fold that could not run.
- **Fix:** a fold passes an attempt whose coordinator has been down for 5 s. If the attempt then commits, the leader truncates the index below it before it logs the records. The highest passed token is logged, so a later leader knows which finishes need that.
  Snapshots still wait at the gate. The [options](../read-gate.md#folds-beside-a-commit-in-doubt) are in the journal of the gate.
- **Result:** the script committed 301,800 orders in 52 s during the outage, in one run.
- **Cost:** when the shard returns and the attempt commits, the warehouse folds the outage's records again, and its reads wait for that. It needs cluster version 1, so the bug remains until an upgrade is final.
- **Test:** `ProvisionalFoldScriptTest`. Its first case fails without the truncation, and its second also without the logged token.
