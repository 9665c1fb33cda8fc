# A learner's ack voided a voucher

- **Found by:** a model, testing upgrades and rejoins. Script `upgrade/learner_voids_voucher`.
- **How it showed:** a node rebooted cleanly while the replacement of a lost node copied the log. The shard had no leader from then on.
- **Cause:** the issuer recorded the sender of every ack as a sign that the group could have committed without the holder. A learner is in no majority.
- **Fix:** only the acks of voters count. Any configuration entry voids the voucher, also one that is truncated later, because it makes a learner's earlier acks count.
  A leader also no longer counts a stopping member as current: it could otherwise promote the learner in the half second after the stop, with the same result.
- **Cost:** none is known.
- **Test:** `MoveTest.continuesAfterACleanRebootDuringTheReplacementOfADeadVoter`. `RandomRebootsTest` has old disks beside learners.
