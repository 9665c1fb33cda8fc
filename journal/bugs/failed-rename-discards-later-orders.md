# A failed rename in React Native discarded later orders

Found by a model, with the sweep of system calls that is now the test.

## Symptom

One failed call during `resetCache` or an erasure, and the orders saved afterwards never reached the server. Another failure made the next save fail with "no such table".

## Cause

Expo deletes a rename's destination first, so the new database takes the name `device.sqlite.next`, and each listing of the directory completes that rename.
If the second move failed, the store went on with the former file, or created an empty one. The next listing moved the outdated copy over it.

## Fix

After a failed rename, the store uses its database only once a listing has completed the rename and shows the file. The moves of a directory also take a lock,
because a second move of the same file would delete what the first has made. That race comes from reading the code.

## Failed attempt

The first fix covered only the next operation. An erasure that lacked space continued in place within the same operation, and created the empty file.

## Cost

None without a failure.

## Test

`system-call-sweep.test.ts`, for the phase `reset` of `expo`. It runs on stand-ins for Expo's modules.
