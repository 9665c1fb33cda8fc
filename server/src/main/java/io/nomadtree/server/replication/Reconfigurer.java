package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's group to the target nodes of its placement. A new node first follows as a
 * learner, which no log entry records. It becomes a voter once all learners have saved their
 * catch-up and keep up, and only then is a voter removed. A leader that has to go transfers its
 * leadership first. Owned by the group's scheduler.
 */
final class Reconfigurer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconfigurer.class);

  private final ReplicaContext context;
  private final Membership membership;
  private final RaftDriver driver;
  private CompletableFuture<?> runningStep = CompletableFuture.completedFuture(null);

  Reconfigurer(ReplicaContext context, Membership membership, RaftDriver driver) {
    this.context = context;
    this.membership = membership;
    this.driver = driver;
  }

  /**
   * Takes the next step, if it is safe now.
   *
   * @param session exists only once an entry of this term has committed, which a change requires
   * @param currentNodeIds this node and the followers that keep up
   */
  void advance(LeaderSession session, Set<Integer> currentNodeIds) {
    GroupPlacement placement = membership.getPlacement();
    GroupConfiguration configuration = membership.getCommitted();
    // An earlier leader can have had a later map. Its dropped targets may have deleted their data.
    if (!runningStep.isDone()
        || membership.getPending() != null
        || placement.getTargetVersion() < configuration.getTargetVersion()) {
      return;
    }
    List<Integer> voters = configuration.getVoterNodeIdsList();
    List<Integer> targets = placement.getTargetNodeIdsList();
    List<Integer> learners = subtract(targets, voters);
    List<Integer> surplus = subtract(voters, targets);
    driver.setLearners(learners);
    if (!learners.isEmpty()) {
      // Until the last copy has ended, two of four voters could be in one zone.
      if (currentNodeIds.containsAll(learners)) {
        propose(
            session,
            Stream.concat(voters.stream(), Stream.of(learners.getFirst())).toList(),
            currentNodeIds);
      }
    } else if (surplus.contains(context.nodeId())) {
      targets.stream()
          .filter(nodeId -> currentNodeIds.contains(nodeId) && !driver.isWarmingUp(nodeId))
          .findFirst()
          .ifPresent(successor -> runningStep = driver.transferLeadership(successor));
    } else if (!surplus.isEmpty()) {
      int removed = Collections.min(surplus, Comparator.comparing(currentNodeIds::contains));
      propose(session, subtract(voters, List.of(removed)), currentNodeIds);
    } else if (placement.getTargetVersion() > configuration.getTargetVersion()) {
      propose(session, voters, currentNodeIds);
    }
  }

  boolean isSettled() {
    GroupPlacement placement = membership.getPlacement();
    GroupConfiguration configuration = membership.getCommitted();
    return placement.getTargetVersion() == configuration.getTargetVersion()
        && Set.copyOf(placement.getTargetNodeIdsList())
            .equals(Set.copyOf(configuration.getVoterNodeIdsList()));
  }

  private void propose(LeaderSession session, List<Integer> voters, Set<Integer> currentNodeIds) {
    if (voters.stream().filter(currentNodeIds::contains).count() > voters.size() / 2) {
      LOGGER.info("Group {}: changing the voters to {}", context.groupId(), voters);
      GroupConfiguration.Builder next =
          GroupConfiguration.newBuilder()
              .setVersion(membership.getCommitted().getVersion() + 1)
              .addAllVoterNodeIds(voters)
              .setTargetVersion(membership.getPlacement().getTargetVersion());
      runningStep = session.appendEntry(Entry.newBuilder().setConfiguration(next));
    }
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excluded) {
    return nodeIds.stream().filter(nodeId -> !excluded.contains(nodeId)).toList();
  }
}
