package io.nomadtree.server.replication;

import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a leader's voting followers into those that it needs for a majority, and standbys, which
 * get their entries with the heartbeats. If a commit or a confirmation stalls, the standbys get its
 * messages too, and one that overtakes another follower replaces it. Owned by the group's
 * scheduler.
 */
final class StandbySelector {
  private static final long STALL_TIMEOUT_MILLIS = 25;
  private static final Comparator<FollowerTracker> BY_DESCENDING_PROGRESS =
      Comparator.comparingLong(FollowerTracker::getMatchIndex)
          .thenComparingLong(FollowerTracker::getAckedQuerySequence)
          .reversed();

  private final RaftState state;
  private final Scheduler scheduler;

  /** Most advanced first. Among equals, the order is kept. */
  private final List<FollowerTracker> rankedVoters = new ArrayList<>();

  private Scheduler.@Nullable Timer stallTimer;

  /** What was in progress when the timer was set. The sequence is 0 without a confirmation. */
  private long awaitedIndex;

  private long awaitedQuerySequence;

  StandbySelector(RaftState state, Scheduler scheduler) {
    this.state = state;
    this.scheduler = scheduler;
  }

  void setVoters(List<FollowerTracker> voters) {
    rankedVoters.clear();
    rankedVoters.addAll(voters);
  }

  void selectStandbys(boolean allowsStandbys) {
    rankedVoters.sort(BY_DESCENDING_PROGRESS);
    int neededCount = countNeededFollowers();
    for (int i = 0; i < rankedVoters.size(); i++) {
      rankedVoters.get(i).setStandby(allowsStandbys && i >= neededCount);
    }
  }

  /** MicroRaft's own check also counts the responses of learners. */
  boolean isQuorumSilent() {
    return rankedVoters.stream()
            .filter(voter -> voter.getMillisSinceResponse() < RaftTimers.HEARTBEAT_TIMEOUT_MILLIS)
            .count()
        < countNeededFollowers();
  }

  /** Call it after each task. The timer expires only if the awaited requests are still open. */
  void updateStallTimer() {
    LeaderState leader = state.leaderState();
    long querySequence =
        leader != null && leader.queryState().liveQueriesCount() > 0
            ? leader.queryState().querySequenceNumber()
            : 0;
    if (stallTimer != null) {
      boolean isQueryOpen = querySequence != 0 && querySequence == awaitedQuerySequence;
      if (leader != null && (isQueryOpen || state.commitIndex() < awaitedIndex)) {
        return;
      }
      cancelStallTimer();
    }
    long lastIndex = state.log().lastLogOrSnapshotIndex();
    if ((querySequence != 0 || state.commitIndex() < lastIndex) && hasHeldRequest()) {
      awaitedIndex = lastIndex;
      awaitedQuerySequence = querySequence;
      stallTimer = scheduler.schedule(this::releaseHeldRequests, STALL_TIMEOUT_MILLIS);
    }
  }

  void cancelStallTimer() {
    if (stallTimer != null) {
      stallTimer.cancel();
      stallTimer = null;
    }
  }

  private boolean hasHeldRequest() {
    for (FollowerTracker voter : rankedVoters) {
      if (voter.hasHeldRequest()) {
        return true;
      }
    }
    return false;
  }

  private void releaseHeldRequests() {
    stallTimer = null;
    rankedVoters.stream().filter(FollowerTracker::hasHeldRequest).forEach(FollowerTracker::sendNow);
  }

  private int countNeededFollowers() {
    return state.logReplicationQuorumSize() - (state.isVotingMember(state.localEndpoint()) ? 1 : 0);
  }
}
