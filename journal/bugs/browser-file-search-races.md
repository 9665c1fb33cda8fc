# The search of a browser's files could fail by itself

A part of N26. Found by a model that looked for what else could make `browser-files.test.ts` fail now and then.

## Symptom

None was seen in the test. Beside a loop that creates and deletes directories, its recursive listing threw `ENOENT` in 26 of 3,000 calls.

## Cause

The test lists the profile while Chromium deletes directories and moves values between files. A vanished directory threw, and a vanished file counted as one without the value.

## Fix

The search starts again if a file or a directory has vanished.

## What is left

Chromium does not promise to remove a migrated store's records, so "erases the earlier database" still depends on [its compactions](../browser-erasure.md#why-that-failed-at-times).
It passed 24 runs of 24 at a load of about 50, and the whole file passed 3 runs of 3, two of them at loads of up to about 300.
