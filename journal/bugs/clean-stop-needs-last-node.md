# After a planned full stop, a shard needed the node that had stopped last

- **Found by:** a model, testing upgrades and rejoins. Script `upgrade/clean_stop_needs_last_node`.
- **How it showed:** three nodes got SIGTERM one after the other, and the third did not return. The others elected no leader, although they would after SIGKILL.
- **Cause:** the second node stored a voucher of the third, and a disk with a voucher needs an answer of its issuer.
- **Why that need stays:** let node 2 stop with a voucher of node 3, and run with node 1 while node 3 is cut off. Then let it reboot on a copy of the stopped disk while node 1 is cut off.
  Nodes 2 and 3 cannot tell that from a plain reboot, and would lose the commits. So a stop must choose between serving without node 1 after a reboot, and serving without node 3.
- **Fix:** a replica stores no vouchers within a minute of another member's clean stop. The clock only selects which node the next start needs.
- **Cost:** a node that reboots within a minute of another's SIGTERM now waits for that node. A full stop whose first two signals are over a minute apart still needs its last node.
- **Test:** `VoucherTest.needsOnlyAMajorityAfterAPlannedFullStop` and `vouchesOnceTheCleanStopOfAnotherMemberIsOver`.
