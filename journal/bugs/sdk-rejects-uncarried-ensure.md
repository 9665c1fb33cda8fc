# The SDKs rejected an ensure of a node that they do not carry

Script: `access/sdk_rejects_uncarried_ensure`. Found by a model's testing of the access area.

## Symptom

A rep who excluded an account's orders could not save an order in an existing month: `RULE_VIOLATED`.

## Cause

Both rule checkers took a node that is not in the view for one that does not exist.

## Fix

They judge an ensure only if the scope shows that it creates its node. The view already had that test for its stubs.

## Cost

A forbidden ensure outside the scope now fails at the sync.

## Test

"an ensure of a node that the device does not carry" in `rules.test.ts`, for both SDKs.
