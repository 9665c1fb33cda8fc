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

## What remains

The two overrides share no member's state, so only something outside the shard can order them. The clock fails to if it has gone
back, if the counter wraps between them, if the first has had more elections than minutes, or if the survivor has missed several overrides. Terms have 31 bits, which leaves no room for more.
The other shards' count of epochs would order them without a clock, unless those are overridden too. That was not built.

## Cost

One confirmation for each query about an attempt of a higher term.

## Test

`ForcedRejoinScriptTest.releasesTheLocksOfAnAttemptFromALostTerm` and `RejoinTest.keepsTheEntriesOfASecondOverrideIfAMemberOfTheFirstReturns`
failed before the fix. `keepsTheEntriesOfASecondOverrideIfTheClocksHaveGoneBack` is expected to fail: the returning node wins the election, the other two
quarantine their stores, and the group waits.
