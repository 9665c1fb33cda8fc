# A replay was refused after a plain restore to the same cut

Script: `replay_refused_after_plain_cut`. Found by a model, testing the fixes in the area archive.

## Symptom

After `restore --at T`, whose cluster committed nothing, `restore --at T --except ID` refused the intact archive. The advised `--accept-loss` dropped everything after T.

## Cause

The tail always followed the newest branch that had the cut, even an empty one.

## Fix

It follows the newest branch that omits no archived transaction, and the newest of all only if each omits some.

## Cost

If the newest branch omits transactions, the plan reads the IDs once more for each other branch. It was not measured.

## Test

`RestorePlanScriptTest.replaysWhatAnEarlierRestoreWithoutOwnWorkHasLeftOut`.
