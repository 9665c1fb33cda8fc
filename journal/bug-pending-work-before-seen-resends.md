# Pending work can overtake the resends that its view had shown

Found by a model's testing of the restore fixes, on separate processes with both SDKs. A fuzzer gave three devices random structural work in
hundreds of subtrees, restored a backup, and compared each subtree that had no inbox entry with the last device's view. Scripts found the waits.

**Open.** No fix was tried: each changes the contract and the checker too. The tests are in `PendingWorkGapScriptTest`, and pass without the restore.

| How it showed | Cause | Possible fix |
|---|---|---|
| An order landed in the target of an old merge, as in 0.2.0 | Its ensured parent was not yet reopened, and `NodeResolver.forward` follows a merge that the lost view had shown | Wait if the merge's receipt is at or below the lost base |
| A resent `ensure` reopened a node that pending work had deleted, as in 0.2.0 | Its guard looks at later resends, and not at successors | Fail it behind a successor's ending, which leaves its orders in the inbox |
| A resent delete ended an empty node that pending work had ensured, as in 0.2.0 | An `ensure` of a live node writes no version, so there is no successor | Record such an `ensure` |
| An order stayed in the inbox behind its device's later `add`, as in 0.2.0 | The `add` has no guard and commits first. The replayed `set` then lacks its observed value | Make the `add` wait |
| An order lost its grant after a rename and a move | The rename was resent last, so its header has the later parent | Take the parent and the name from separate headers |
| An order did not follow a merge into another territory | `findFirstUnseenMerge` uses the retry's base | Use the pinned base |
| Acknowledged work waited for a former node whose device never returned | It is the cost of [waiting for former nodes](bug-insert-behind-later-resend.md) | None. That fix stays, because its bug needed no lost device, and a plain retry from the inbox commits this work |
