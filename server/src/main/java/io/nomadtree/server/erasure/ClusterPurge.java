package io.nomadtree.server.erasure;

import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.PurgeMessage;
import io.nomadtree.server.shard.Leadership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One purge of all nodes, as the root's leader polls it. It has ended once two consecutive rounds
 * found every node purged, with the same generations. At some moment between the two, no node had
 * an old file that it could pass on. Confined to the shard's scheduler.
 */
final class ClusterPurge {
  private final Leadership leadership;
  private final ErasureCalls calls;
  private final ErasureService.Node node;
  private final long mark;

  private boolean isPrepared;
  private long round;
  private final Map<Integer, PurgeMessage> answers = new TreeMap<>();
  private final Map<Integer, String> reasonsByNodeId = new TreeMap<>();
  private Map<Integer, Long> previousGenerations = Map.of();

  ClusterPurge(Leadership leadership, ErasureCalls calls, ErasureService.Node node) {
    this.leadership = leadership;
    this.calls = calls;
    this.node = node;
    mark = leadership.issueTimestamp();
    round = mark;
  }

  /** The purge covers the rewrites that had ended before this timestamp. */
  long getMark() {
    return mark;
  }

  /** Returns what each node that is not purged waits for. */
  Map<Integer, String> getPendingNodes() {
    Map<Integer, String> pending = new TreeMap<>();
    for (int nodeId : node.nodeIdLister().get()) {
      String reason =
          isPrepared
              ? reasonsByNodeId.getOrDefault(nodeId, "it does not answer")
              : "the shards have yet to archive, finish or delete their earlier entries";
      if (!reason.isEmpty()) {
        pending.put(nodeId, reason);
      }
    }
    return pending;
  }

  /** Takes the next step, and yields whether the purge has ended. */
  CompletableFuture<Boolean> poll() {
    if (!isPrepared) {
      return calls
          .callAll(ErasureRequest.newBuilder().setPreparePurge(mark))
          .thenApplyAsync(
              responses -> {
                isPrepared = responses.stream().allMatch(ErasureResponse::getIsDone);
                return false;
              },
              leadership);
    }
    List<Integer> nodeIds = node.nodeIdLister().get();
    if (answers.keySet().containsAll(nodeIds)) {
      Map<Integer, Long> generations = new TreeMap<>();
      answers.forEach((nodeId, answer) -> generations.put(nodeId, answer.getGeneration()));
      if (generations.equals(previousGenerations)) {
        return CompletableFuture.completedFuture(true);
      }
      previousGenerations = generations;
      answers.clear();
      round++;
    }
    PurgeMessage request = PurgeMessage.newBuilder().setMark(mark).setRound(round).build();
    for (int nodeId : nodeIds) {
      if (!answers.containsKey(nodeId)) {
        node.purger()
            .requestPurge(
                nodeId,
                request,
                (sender, answer) -> leadership.execute(() -> recordAnswer(sender, answer)));
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  private void recordAnswer(int nodeId, PurgeMessage answer) {
    if (answer.getMark() == mark && answer.getRound() == round) {
      reasonsByNodeId.put(nodeId, answer.getWaitingFor());
      if (answer.getWaitingFor().isEmpty()) {
        answers.put(nodeId, answer);
      }
    }
  }
}
