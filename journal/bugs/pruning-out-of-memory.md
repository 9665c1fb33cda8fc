# A pruning step retained 2,000 records of any size

`tree/pruning_out_of_memory`. Found by a model's testing of the tree area.

## How it showed

With 1,000 expired values of 1 MiB in one partition, two nodes exited without any request, and again after a
restart.

## Cause

`TreeGarbage` counted records and fields, but not bytes. `NetChanges` had the same mistake: each field's last write
retained its whole record.

## Fix

A step counts each KiB of a record. A summary copies the values that it needs, and counts them, also the results of
relative writes.

## Cost

Speed was not measured.

## Test

`TreeStoreTest.pruningStepEndsAfterLargeRecord`, `SmallHeapTest`.
