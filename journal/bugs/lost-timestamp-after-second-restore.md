# A second restore made lost timestamps valid again

Found by a model's testing of the restore fixes, with real processes.

## How it showed

After a restore, a backup and another restore, a read at a timestamp that the first restore had lost returned the
first backup's tree, and not `HISTORY_PRUNED`.

## Cause

The manifest omitted the `first_timestamp` of its origins, which ends the lost interval.

## Fix

Each origin in the manifest has a `firstTimestamp`.

## Test

`RestoreTest.lostTimestampIsRejectedAfterASecondRestore`
