# Pending work can overtake the resends that its view had shown

Found by a model's testing of the restore fixes, on separate processes with both SDKs. A fuzzer gave three devices random structural work in
hundreds of subtrees, restored a backup, and compared each subtree that had no inbox entry with the last device's view. Scripts found the waits.

The tests of what is open are in `PendingWorkGapScriptTest`.

| How it showed | State |
|---|---|
| An automatic retry overwrote the user's later edit | [Fixed](retry-overwrites-own-edit.md) |
| An order landed in the target of an old merge | [Fixed](order-follows-seen-merge.md) |
| A resent `ensure` undid a pending delete, and a resent delete a pending `ensure` | [Partly fixed](resend-undoes-pending-ensure.md) |
| An order lost its grant after a rename and a move, or a merge | [Fixed](waiting-order-loses-grant.md) |
| An order stayed in the inbox behind its device's later `add`, as in 0.2.0 | Open. The `add` has no guard and commits first, so the replayed `set` lacks its observed value. Making the `add` wait would hold up each later order on that counter |
| A resent order stayed in the inbox behind a pending delete of its former parent | Open. Only a receipt lists former nodes, and pending work has none |
| Acknowledged work waited for a former node whose device never returned | Open. It is the cost of [waiting for former nodes](insert-behind-later-resend.md). That fix stays, because its bug needed no lost device, and a plain retry from the inbox commits this work |
