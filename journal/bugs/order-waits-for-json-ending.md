# An order waited for a merge that could not return

Found by a model's testing of the restore fixes, with real processes.

## How it showed

After a backup, a JSON transaction merged an account and deleted an ensured node. One order was forwarded by the merge,
and another reopened the node. After a restore, both stayed `BASE_LOST`, also with `retry-base-lost`.

## Cause

A receipt made its resend wait for each delete or merge that it had followed. No device retains a JSON transaction.

## Fix

The writers of a transaction with a delete or merge and without a store secret have an empty `original`, and receipts
omit the nodes that they ended. That adds 2 bytes to such a stored writer. An order still waits for a device that never
returns, until a person retries it in the inbox.

## Test

`RestoreTest.resendDoesNotWaitForADeleteOrMergeThatNoDeviceRetains`
