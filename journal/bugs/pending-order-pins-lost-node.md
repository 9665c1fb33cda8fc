# A pending order that pinned a lost node stayed in the inbox

- **Found by:** a model's testing of [the check of a retry's pins](dependent-pins-missing-node.md), which caused it (`pending_order_pins_lost_node.py`).
- **Symptom:** after a restore, a pending order arrived before its account. Each automatic retry was then `NODE_MISSING`, because the order pinned a node
  that a lost JSON transaction had inserted. If the account returned first, the order committed.
- **Cause:** only retries of work that had committed were exempt from that check.
- **Fix:** the retry of work that was pending at a restore fails only if the pinned ID has the nonce of a failed transaction of its own store.
- **Rejected:** exempting such retries wholly, which would commit an order before the own work that inserts its pinned node.
- **Cost:** such a retry can pin a node that never returns, as its first attempt could. It looks up one transaction for each pin. Speed was not measured.
- **Test:** `PendingPinScriptTest`.
