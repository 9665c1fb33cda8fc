# The loss of one zone stopped a shard that was moving

- **Found by:** a model, testing resizes. Script `zone_loss_during_move`.
- **How it showed:** three nodes were added, one in each zone. One finished its copy first, and its zone then failed. The shard had no leader, because that zone had two of its four voters.
- **Cause:** the leader promoted each learner at once, and removed a voter only after the last promotion. So the four voters lasted as long as the slowest copy.
- **Fix:** it promotes a learner only while all learners keep up.
- **Cost:** a slow or dead learner delays the promotion of the others.
- **Limit:** four voters still exist for one step at each end of a move, and longer if a learner falls behind between two promotions. Only a joint configuration would remove that.
- **Test:** `MoveTest.promotesNoLearnerWhileAnotherOneCopies`.
