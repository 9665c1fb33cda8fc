# Three runs at full size, after the leases

## Questions for separate machines

Four changes were measured only on one machine or in the simulation: leases on the root's partition and the price list, preloaded prices, downloads that wait by key, and leaders that leave slow machines.
No one machine holds these sizes, and nodes that share cores hide which of them saturates first.

1. With 300 GB on 30 servers, what are the p50 and p99 of 30,000 syncs in 600 s, of 40,000 in 60 s, and of those with a zone cut off? Where does their time go now?
2. Do 400,000 devices on 100 servers have a p99 of 250 ms from the first second, and do the audit and the check pass?
3. What share of linear does the saturated rate reach from 3 to 48 servers, and what limits it now?
