# A saved order was reported as failed

Found by a model, with the sweep of system calls that is now the test.

## Symptom

In TypeScript, `transact` rejected with `STORE_FAILED`, and the order was uploaded all the same. A rep who enters it again orders twice.

## Cause

A save applies its transactions to the view again after the durable write. That reads the replica, and a failed read became the save's error.

## Fix

A failed read, or a replica that another read has dropped during the write, now rebuilds the view, and the save succeeds. Java keeps the draft's effects, and reads nothing after its write.

## Cost

None.

## Test

`system-call-sweep.test.ts` requires that exactly the orders arrive whose saves have succeeded. Three calls of its phase `save` showed the bug.
