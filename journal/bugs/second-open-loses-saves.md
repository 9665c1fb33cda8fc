# A directory store could be open twice

Script: `stores/second_open_loses_saves`. Found by a model's testing of the stores area.

## Symptom

A second open by a relative path succeeded. So did one by another process, after a rejected second open
in the owner's. Of 20 saved orders, 10 were lost without an error.

## Cause

LevelDB finds a second open in its own process by the path's spelling. It then closes a descriptor of its
lock file, which releases the process's POSIX lock.

## Fix

`ProcessLock` rejects a second open within the process before LevelDB sees it. The lock is an open file
whose name holds its descriptor, so it covers every spelling, thread and copy of the SDK, and ends with
its owner.

## What failed

A set of open directories in the module was rejected on paper, because worker threads do not share it.

## Cost

One empty file. The time was not measured.

## Test

"rejects a second open by any path" in `damaged-store.test.ts`.
