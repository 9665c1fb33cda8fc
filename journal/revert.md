# Reverting commits

`diff` showed a bad update, and nothing reversed it. The [manual](../docs/office/revert.md) has the behavior.

| Question | Option | Result |
|---|---|---|
| What is reversed | Each operation, by its inverse | Needs a rule for fallbacks, forwarding, the steps of a merge, and a field that is written twice |
| | **The difference between the snapshots before and after the commit** | The effects only name the nodes and fields to compare. A merge is then nodes that ended, moved and appeared |
| A period | One difference between its two ends | Mixes in the writes of other authors, and can exceed a transaction's limits |
| | **One revert for each commit, newest first** | Each is atomic. A later revert restores the values that an earlier one expects, so the author's own later edits do not count as edits to spare |
| Once only | An idempotency key of the caller | Two administrators would each refund an order |
| | **An ID that derives from the reversed commit, uploaded as a trial** | A failure is not stored, so it neither uses up the ID nor enters the inbox, where a retry could commit it a second time |
| The order of steps | Fixed phases | A move can need a recreated parent, whose name an inserted node holds, which can be deleted only after a move |
| | **Repeat the steps that are left while any succeeds** | A cycle, such as two swapped names, is spared and reported |

Sparing later edits fact by fact is right for a price list, but not for an order: if its line was amended, the order stays, and reversing its `add` would refund it.
So additions are reversed only if every node that the commit inserted is deleted.

The first version reversed an addition whatever had happened since. A model's test on a cluster added 50 to a stock of 10, counted 7, and reverted the addition: the stock was -43.
Sparing it after any later `set` would also spare it in a period whose own `set` has just been reverted. So the shard sums the later additions, and the revert
goes ahead only if they explain the whole change since. That reads each later version of the field.

An inserted node's ID derives from its transaction, and a tombstone is final. So undoing a delete makes a copy. Reviving the ID would need a new operation in the protocol,
in both SDKs and in the checker, and was not tried.

An erasure of such a copy first left the original's history. Both need a link that outlives pruning, and that no device can forge, since an erasure follows it.

| Link | Outcome |
|---|---|
| A field of the insert | Pruning drops the operations, and the original's name stays for ever |
| A mark in both partitions, as for a merge | It changes the evaluator, and needs a lock on the deleted node |
| Keys that are logged before the revert | A second plan can give the same ID to another original, and backups and splits would each need code |
| **Pairs of IDs in the revert's metadata** | 40 bytes for each copy. A revert's home key is an HMAC of its nonce, so an erasure reads only the creators that are reverts. From an original it derives the revert of the ending |

`RandomRevertTest` reverts random transactions, and compares the tree with the earlier one. Its seeds 0 to 59 passed at the first run.
