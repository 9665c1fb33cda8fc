# A moving group of two lost entries with one disk

Found by seed 25302 of `RandomMovesTest`, and by the test that was written for it.

## How it showed

A group of two added a third voter. Entries committed on the leader and that voter, and the leader then lost
its disk. The other old voter was elected without those entries.

## Cause

The leader counted the new voter at once, also for earlier entries, so an entry could commit while only the
leader's disk had the change. Even if the new voter had the change, a rejoining replica did not ask it.

## Fix

A configuration enters the log only after all earlier entries are committed. The rejoining replica [asks the
other nodes](k1-removed-nodes-found-again.md), and uses their pending configurations.

## Cost

Appends pause for one round of replication at each change of voters. It was not measured.

## Test

`MoveTest.commitsNoEntryThroughALearnerThatIsPromotedAfterIt` and
`findsTheNewVoterThatAloneHasEntriesAfterTheLeaderHasLostItsDisk`.
