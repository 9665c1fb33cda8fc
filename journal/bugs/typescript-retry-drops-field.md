# A retry renamed one field onto another

`access/typescript_retry_drops_field`, found by a model's testing of the access area.

## How it showed

An insert had `note` and `comment`, and `note` was renamed to `comment`. The TypeScript retry committed only one value. With two `set`
operations, the Java SDK and the inbox did the same.

## Cause

Each field was renamed without regard to the others.

## Fix

`FieldRenamer` keeps the old name if the transaction has another field with the new name on that node. The retry then fails, and stays in the inbox.

## Cost

None known; speed was not measured.

## Test

`RulesTest.retryDoesNotRenameAFieldToAnotherOfItsTransaction`, and `web/sdk/test/conformance/rules.test.ts`.
