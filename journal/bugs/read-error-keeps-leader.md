# A leader with a bad sector kept leading

`cluster/read_error_keeps_leader`. Found by a model's testing of the cluster area.

## How it showed

One sector of a table file on the leader returned EIO. Each read of that data failed on all nodes, while the
cluster reported that it was healthy.

## Cause

`RocksStore` remembered only corruption. Requests, pruning, trimming and the key filter each discarded any
other error, so the replica never learned of it.

## Fix

The store remembers every error of RocksDB, and fails all later calls. The replica's next tick then stops the
node with exit code 70. We did not quarantine the store: the error can be temporary, as with a detached volume
or too many open files, and can hit all replicas at once.

## Cost

A node with a lasting bad sector exits whenever it reads it, until its data directory is replaced. Speed was
not measured.

## Test

`FileStorageEngineTest.failsEveryCallAfterAReadErrorAndKeepsTheData`, with a real descriptor whose reads fail.
