# A deleted base or erasure was noticed only at the next base

Found by a model, reading its fixes in the area archive.

## Symptom

For up to a day, replies had `archived: true` although the archive had lost its only base, or an erasure that a restore must repeat.

## Cause

The root's leader listed the bases and the erasures only when it connected, and around a base. The periodic check read only the last manifest.

## Fix

It also lists them once a minute. It writes a missing erasure at once, and runs a round if the newest whole base has changed, which then finds that a base is needed.
The listing runs beside the rounds, so that the pages of a large base delay no reply. A loss still goes unnoticed for up to that minute.

## Why a window remains

A store can lose an object directly after any check, so no interval removes the window. A check in each round would only move it: a commit that was confirmed just before the deletion is in the same state as one just after it, and both are safe again with the next base.
The loss is never silent. A restore without a base fails, and so does one with fewer erasures than the last manifest counts.

## Cost

Each minute, a listing of the erasures and of the newest base's pages. It was not measured.

## Test

`BaseBackupScriptTest.takesABaseOnceTheLastOneIsDeleted` and `ErasureRestoreScriptTest.writesADeletedErasureAgain`.
