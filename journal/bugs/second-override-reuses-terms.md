# A second override reused the terms of the first

Found by a model's reading of the override, and reproduced in the simulation.

## How it showed

The survivor of the second override had missed the first, and one term had two leaders. Locks that a higher term
of the first had prepared on other shards stayed in doubt.

## Cause

An override continued at the next multiple of 2^20 above the terms that its answers named. A coordinator never called
an attempt of a higher term aborted, because it could itself be deposed.

## Fix

The coordinator confirms its leadership, and then calls such an attempt aborted. An override adds the wall clock's minute,
modulo 2^19, to its term. So the later one has the higher terms, and a returning member quarantines its state.

That failed if the clock had gone back, if the counter wrapped, or if the first had had more elections than minutes. So the first
entry after an override now has a random ID, which each store keeps (`OverrideIds`). Its term would not do, because two overrides in one minute share it.
Two IDs in one range prove that the logs have diverged, and the majority decides instead of the clock:

- A replica does not vote for a divergent log, and a rejoin round counts it as an empty disk. The later override has committed on a majority, so the earlier one cannot win an election.
- A replica quarantines its state for a divergent leader only after that leader has committed an entry without it. Otherwise one append of a resumed leader would do.

## What remains

If only one log of each remains, and the clocks are wrong, nothing orders them. The two orders of the overrides leave the same bytes on those two nodes. The shard then waits.

`RejoinTest.continuesFromTheLaterOverrideIfOnlyOneLogOfEachRemains` shows the wait with right clocks, and is expected to fail.

No safe fix exists. Let override A use the nodes 1 and 2, and override B the nodes 2 and 3. Node 2 is replaced by an empty machine before each and after
both, and the nodes 1 and 3 exchange no message meanwhile. In one history, A precedes B, and the clocks are right. In the other, B precedes A, and wrong
clocks show each override the same values as in the first. The nodes 1 and 3 get the same inputs in both, so the cluster ends in the same state. The first history
must keep the commits of B, and the second those of A. Any automatic choice therefore loses acknowledged commits in one of them.
`waitsIfOnlyOneLogOfEachOverrideRemains` covers the operator's repair.

## Cost

One confirmation for each query about an attempt of a higher term. After an override, each append has a few more bytes. With one log of each override, the shard waits
also if the clocks are right. The state store and the peer protocol have new fields.

## Test

`ForcedRejoinScriptTest.releasesTheLocksOfAnAttemptFromALostTerm` and `RejoinTest.keepsTheEntriesOfASecondOverrideIfAMemberOfTheFirstReturns`
failed before the first fix. `keepsTheEntriesOfASecondOverrideIfTheClocksHaveGoneBack` and six further tests of several overrides failed without the second.

A second model's review found that the proof holds. It needs wrong clocks in one history, but no node can tell which history it is in.
On real processes, a second override with lower terms than the first kept its commit after a member of the first resumed.
