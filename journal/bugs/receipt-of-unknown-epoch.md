# A resend failed if its device had never downloaded in the lost epoch

Found by `RestoreScenario`, seeds 361 and 809.

## How it showed

A device uploaded after one restore, and a second restore came before its download. Its resend was `BASE_LOST` for good,
where the checker expected a commit.

## Cause

Devices learn the origin of an epoch from a download. Without it, the new cluster took the receipt's epoch to share no
history with its own, so the backup's writes counted as unrelated.

## Fix

A receipt has the origins that its upload lacked. That adds about 30 bytes an origin to the verdicts of a device's first
upload after a restore, and to those of JSON transactions and imports.

## Test

`RestoreScriptTest.resendCommitsAlthoughItsDeviceNeverDownloadedInTheLostEpoch`
