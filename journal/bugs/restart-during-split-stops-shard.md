# A restart during a split stopped the new shard

`history/restart_during_split_stops_shard`. Found by a model's testing of the history area.

## How it showed

Two of three processes were killed just after the store was copied for a split, and one was restarted. The new
shard had no leader until the third returned.

## Cause

A forked replica has nothing to forget if its parent had caught up before the fork. That fact was only in
memory, and was used only when the replica started.

## Fix

The parent's record in the log stores the index at which it caught up in the disk's current epoch. Each time
that it applies or reloads a later fork, the new group's replica is verified, also if that already runs.

## Cost

`GroupRecord` has two new fields. Speed was not measured.

## Test

`ForkTest.electsALeaderAfterARestartWhileOneMemberIsDown`.
