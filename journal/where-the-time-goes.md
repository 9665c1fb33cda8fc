# Where the time goes

## Questions for separate machines

The main job has never run at full size: 2 million accounts with 300 GB of CSV need about 750 GB of disk for three replicas, and no one machine here has a tenth of that.

1. How long do the import, a cold start, the storms, a base backup and a restore take, and how far is each from the hardware's limit?
2. Do the machines compute, send, read their disks or wait, and for what? Which are last, and why?
3. Does a cluster of 48 nodes serve at all? On one busy machine it completed no sync.

The smallest cluster that answers them has 48 servers, because each has 24 GB of free disk.
