# A salvage of replicas of 0.3.0 replays their whole history

Half fixed. A model found it, testing the area upgrade, with `salvage_replays_whole_history`.

**Symptom.** Two of three nodes did not return from the full stop of an upgrade from 0.3.0. The salvage took the horizon as its cut, and replayed everything with new timestamps. A pinned price could not be followed, and an acknowledged merge waited in the inbox.

## The merge: fixed

- **Cause:** this was a fault of every tail. A replayed merge fails at any live reference, although in the exact order each of them had preceded its first commit too.
- **Fix:** in a tail, no reference to a merged or combined node stops a merge. A delete still waits unless [the tail is complete](complete-tail-holds-deletes.md), because a lost `repoint` would leave a reference to nothing.
- **Failed attempt:** the first fix also passed references to the descendants that a plain merge ends, which lead nowhere. A model's test of it showed that, as `holdsAPlainMergeOfAReferencedChildBehindAnExcludedEdit` now does.
- **Cost:** a lost order on the duplicate now returns behind the merge and waits, as it does behind an unreferenced one.
- **Test:** `SalvageScriptTest.replaysTheMergeOfAReferencedNode`, which failed before.

## The cut: no later one is safe

A coordinator of 0.3.0 draws a timestamp before the evaluation, and logs nothing about an attempt until its decision. Let a follower's log end with a commit at T. In one history nothing else happened.
In another, an order drew its timestamp before T, and was decided and acknowledged with the two lost replicas directly after that entry. The follower's disk is the same in both, and nothing limits how long before T the order drew it.

A device resends only what is above the cut. So any cut above that timestamp loses the order silently, or keeps its effects on another shard without its verdict. Only the horizon and a backup prove that a timestamp is final, and the salvage uses both.

| Option | Why not |
|---|---|
| The last logged timestamp | It passes the script, and loses that order |
| That minus 60 s, as `force-rejoin` of 0.3.0 did | An upload has [stalled for 109 s](../lost-majority.md), and a step of the clocks removes any margin |
| Replaying the tail at its original timestamps, which would keep the pins | Not built. It may be possible, but a restore treats each timestamp above the cut as lost, in the SDKs too |

With a backup from just before the stop, `--base` gives its timestamp as the cut. The script still fails on the pinned price.
A second model's review confirmed the argument for the cut. It does not cover the last option, so the lost pins are an open bug.
