# Shards still waited after the missing volumes were mounted

`review-recovery/remounted_volumes_still_wait`. Found by a model's testing of the [K3 fix](k3-two-empty-disks.md), which caused it.

## How it showed

Two of four nodes rebooted and started without their volumes. After a restart with the volumes, the shards that
had both nodes still waited for their data. Only `force-rejoin` ended that, although nothing was lost.

## Cause

The shards with only one of the two nodes had rejoined on the empty directories, and so had changed the sync markers.
A disk that does not match its marker counted as rolled back for every shard.

## Fix

From a start with an empty log on, the marker also holds its earlier token and the groups that have written
(`WrittenGroups`). A disk with that token is rolled back only for those groups. After a reboot there is no earlier
token, so the other groups rejoin as they would have without the empty start.

Treating the whole disk as after a reboot would be simpler, but would lose the commits that two empty directories
have acknowledged.

## Cost

The marker has 4 KiB instead of 8 bytes, and `GroupRecord` has a new field. Each log write sets one bit. Speed was not measured.

## Test

`RejoinTest.continuesWithARemountedDiskAlthoughAnotherGroupHasRunWithoutIt`.
`waitsIfTheGroupHasCommittedWithoutTwoRemountedDisks` guards against the loss above.
