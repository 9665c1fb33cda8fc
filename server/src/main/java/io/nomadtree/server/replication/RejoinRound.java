package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.MemberState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The answers to one round of a replica's rejoin requests, and what they prove. Owned by the
 * group's scheduler. The best log among them has every acknowledged entry if all of these hold:
 *
 * <ul>
 *   <li>Every member has answered. The members are the voters of the latest committed configuration
 *       that any answer names, and of the one that is pending in the best log. Each one that
 *       rejoins with a seemingly complete log has heard from all others, which can prove its disk
 *       old.
 *   <li>Every majority of the voters includes one that has lost nothing.
 *   <li>The group has not moved: enough voters have caught up that one would know of it, or enough
 *       other nodes, the <i>witnesses</i>, have answered that one would be a new voter.
 * </ul>
 */
final class RejoinRound {
  private final int ownNodeId;
  private final long nonce;
  private final Membership membership;
  private final Supplier<MemberState> ownState;
  private final Map<Integer, MemberState> statesByNodeId = new TreeMap<>();
  private final Set<Integer> answeredNodeIds = new TreeSet<>();
  private boolean hasHadLeader;

  RejoinRound(ReplicaContext context, Membership membership, Supplier<MemberState> ownState) {
    ownNodeId = context.nodeId();
    nonce = context.environment().nextRandomLong();
    this.membership = membership;
    this.ownState = ownState;
    answeredNodeIds.add(ownNodeId);
  }

  long getNonce() {
    return nonce;
  }

  void addState(int nodeId, MemberState state) {
    addAnswer(nodeId, state.getCommittedConfiguration(), state.getHasHadLeader());
    statesByNodeId.put(nodeId, state);
  }

  void addPlacement(int nodeId, GroupPlacement placement) {
    addAnswer(nodeId, placement.getConfiguration(), placement.getHasHadLeader());
  }

  private void addAnswer(int nodeId, GroupConfiguration committed, boolean knowsOfLeader) {
    answeredNodeIds.add(nodeId);
    membership.observeCommitted(committed);
    hasHadLeader |= knowsOfLeader;
  }

  /** Returns the other members. */
  Set<Integer> listPeerNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    listVoterSets().forEach(nodeIds::addAll);
    nodeIds.remove(ownNodeId);
    return nodeIds;
  }

  /** Returns the silent members or, without any, the silent witnesses if they are too many. */
  List<Integer> listMissingNodeIds() {
    List<Integer> silentMembers =
        listPeerNodeIds().stream().filter(nodeId -> !statesByNodeId.containsKey(nodeId)).toList();
    if (silentMembers.isEmpty()) {
      silentMembers = listUncheckedMembers();
    }
    List<Integer> voters = membership.getCommitted().getVoterNodeIdsList();
    int minoritySize = (voters.size() - 1) / 2;
    if (!silentMembers.isEmpty()
        || filterVoters(voters, state -> !state.getIsCaughtUp()).size() <= minoritySize) {
      return silentMembers;
    }
    List<Integer> silentWitnesses =
        membership.getPlacement().getClusterNodeIdsList().stream()
            .filter(nodeId -> !answeredNodeIds.contains(nodeId))
            .toList();
    return silentWitnesses.size() > minoritySize ? silentWitnesses : List.of();
  }

  /** Returns the members whose answer can precede the proof that their disk is old. */
  private List<Integer> listUncheckedMembers() {
    Set<Integer> peerNodeIds = listPeerNodeIds();
    return peerNodeIds.stream()
        .filter(
            nodeId -> {
              MemberState state = Objects.requireNonNull(statesByNodeId.get(nodeId));
              Set<Integer> checkedNodeIds = new TreeSet<>(state.getCheckedNodeIdsList());
              checkedNodeIds.add(nodeId);
              return !state.getIsCaughtUp()
                  && !state.getIsIncomplete()
                  && !checkedNodeIds.containsAll(peerNodeIds);
            })
        .toList();
  }

  /**
   * Returns the voters that can have acknowledged entries beyond the best log, if they are a
   * majority, and otherwise nothing.
   */
  List<Integer> findLostMajority() {
    LogPosition best = LogPositions.max(ownState.get().getLast(), getBestPeerPosition());
    if (getBestState().getLast().getIndex() == 0
        && !hasHadLeader
        && streamStates().noneMatch(state -> state.getIsRolledBack() || state.getHasHadLeader())) {
      // Nothing shows that the group has ever had an entry, so this is its first start.
      return List.of();
    }
    for (List<Integer> voters : listVoterSets()) {
      List<Integer> nodeIds =
          filterVoters(
              voters,
              state ->
                  state.getIsIncomplete()
                      || !LogPositions.isAtLeast(best, state.getLostPosition()));
      if (nodeIds.size() > voters.size() / 2) {
        return nodeIds;
      }
    }
    return List.of();
  }

  LogPosition getBestPeerPosition() {
    // The log of another node can end in entries that no member has.
    return listPeerNodeIds().stream()
        .map(statesByNodeId::get)
        .filter(Objects::nonNull)
        .map(MemberState::getLast)
        .reduce(LogPositions.START, LogPositions::max);
  }

  int getHighestTerm() {
    return streamStates().mapToInt(MemberState::getTerm).max().orElseThrow();
  }

  private List<Integer> filterVoters(List<Integer> voters, Predicate<MemberState> condition) {
    return voters.stream()
        .filter(
            nodeId -> {
              MemberState state = nodeId == ownNodeId ? ownState.get() : statesByNodeId.get(nodeId);
              return state != null && condition.test(state);
            })
        .sorted()
        .toList();
  }

  private List<List<Integer>> listVoterSets() {
    GroupConfiguration committed = membership.getCommitted();
    GroupConfiguration pending = getBestState().getPendingConfiguration();
    return pending.getVersion() > committed.getVersion()
        ? List.of(committed.getVoterNodeIdsList(), pending.getVoterNodeIdsList())
        : List.of(committed.getVoterNodeIdsList());
  }

  private MemberState getBestState() {
    return streamStates()
        .reduce(
            (best, next) -> LogPositions.isAtLeast(best.getLast(), next.getLast()) ? best : next)
        .orElseThrow();
  }

  private Stream<MemberState> streamStates() {
    return Stream.concat(Stream.of(ownState.get()), statesByNodeId.values().stream());
  }
}
