# History and the feed showed nodes from outside the grants

Script: `access/history_shows_hidden_names`. Found by a model's testing of the access area.

## Symptom

After an account moved into a grant, its history and the feed showed a node that had been deleted before. A 403 gave the ID of a node that was
created after its account had left.

## Cause

The path of a tombstone followed the later moves of its ancestors. A path also led through a former child out of the grants.

## Fix

An ended node counts at the path where it ended. A path whose node had that name only outside the grants gets the 404 of an
absent one. We first gave that 404 for every unreadable node, but a caller needs the 403 to learn that its own node has moved away.

## Cost

The `path` in the history of a deleted node is now the one at its deletion.

## Test

`HiddenDataTest.historyHidesNodesThatWereLiveOnlyOutsideTheGrants` and `feedShowsARefusalWhereItsNodeWasDeleted`.
