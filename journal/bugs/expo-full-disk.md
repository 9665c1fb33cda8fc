# In React Native, a full disk blocked saves and uploads

Script: `assumptions/expo_full_disk_blocks_saves`. Found by a model's review.

## Symptom

On a full disk the reserve was never released.

## Cause

The binding parsed a code from each error, but `execSync` of expo-sqlite 59.0.5 throws SQLite's bare message. The test's mock added the code. Every such error counted as a damaged schema, and could start a repair.

## Fix

SQLite's fixed messages map to their codes, and any other error has a code that starts no repair. A repair needs two failed checks, and either damage or an unreadable page. The mock follows the library's source.

## Cost

None was measured. It still has not run on a device.

## Test

`expo-storage.test.ts`.
