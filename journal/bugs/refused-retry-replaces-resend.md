# A refused retry committed in place of the acknowledged one

Found by a model's runs of `ReorderScenario`, seeds 32435, 78936 and 903560.

## How it showed

A device retried another's refusal twice, with different operations. The first retry committed, and the second was refused. After a restore the device
returned before the refusal did. Its automatic retry committed the operations of the second, and those of the first were lost.

## Cause

Both SDKs repeated the latest attempt of the work.

## Fix

They pass over an attempt that is `FAILED_BEFORE_RESTORE` and has no receipt.

## Test

`ResendOrderScriptTest.automaticRetryRepeatsTheAttemptThatHadCommitted`. `server-faults.test.ts` has the same case for the TypeScript SDK. Both fail without the fix.
