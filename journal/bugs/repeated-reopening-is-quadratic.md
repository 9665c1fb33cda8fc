# Thousands of reopenings of one node upload slowly

[Fixed since](../lock-budget.md). A model's testing gave the lead, and a second model reproduced it with `nomadtree device` and one node.

- **Symptom:** an outbox alternates a delete and an ensure of one node. 750, 1,500, 3,000 and 6,000 pairs synced in 1.2, 2.7, 6.9 and 47 s, and all committed.
  3,000 pairs on distinct nodes took 3.2 s. With each pair in one transaction, 5,341 of 6,000 had committed after 50 s. Each figure is one run on a shared machine.
- **Cause:** all of five stack samples were in `EndingGuards.delete`, which collects, checks and extends a history that grows with each reopening after the transactions' base.
- **Why it stays:** no order was lost or refused. A fix would change which history a delete is validated against, and none was tried.
- **Test:** `RepeatedReopeningScriptTest`. Before the fix, 800 transactions allocated 13 times as much as 200.
