package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.CallSequence;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.replication.CommitWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that arrives after its call has ended from undoing a later one. A request whose
 * order matters runs only with a sequence number that this leader has issued in its present term,
 * and only if no higher number has run on the same target. Otherwise the answer is a new number,
 * which only a caller that still waits will use. A request with a number from {@link
 * ClientSequences} fails instead, because only its client knows whether it still waits.
 * Thread-safe.
 */
final class CallSequencer implements LocalReplica {
  /** Targets that share a slot can only cost each other another round trip. */
  private static final int SLOT_COUNT = 256;

  private record Execution(
      long number, ShardRequest request, CompletableFuture<ShardResponse> response) {}

  private final int nodeId;
  private final int groupId;
  private final LocalReplica replica;
  private final Map<Integer, Execution> lastExecutionsBySlot = new HashMap<>();
  private long lastNumber;

  CallSequencer(int nodeId, int groupId, LocalReplica replica) {
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.replica = replica;
  }

  @Override
  public @Nullable CommitWitness getWitness() {
    return replica.getWitness();
  }

  @Override
  public LeaderHint getLeaderHint() {
    return replica.getLeaderHint();
  }

  @Override
  public CompletableFuture<ShardResponse> handle(ShardRequest request) {
    String target = request.hasIssueSequence() ? "" : findTarget(request);
    return target == null
        ? replica.handle(request)
        : handleInOrder(request, Math.floorMod(target.hashCode(), SLOT_COUNT));
  }

  private synchronized CompletableFuture<ShardResponse> handleInOrder(
      ShardRequest request, int slot) {
    LeaderHint leader = replica.getLeaderHint();
    if (leader.getNodeId() != nodeId) {
      return CompletableFuture.failedFuture(new NotLeaderException(groupId));
    }
    CallSequence sequence =
        request.getClientSequence().getSequencesByGroupIdOrDefault(groupId, request.getSequence());
    Execution last = lastExecutionsBySlot.get(slot);
    if (last != null && last.request.equals(request) && !last.response.isCompletedExceptionally()) {
      return last.response;
    }
    if (sequence.getTerm() != leader.getTerm()
        || sequence.getNumber() > lastNumber
        || (last != null && sequence.getNumber() <= last.number)) {
      if (request.hasClientSequence()) {
        return CompletableFuture.failedFuture(
            new NomadtreeException(
                ErrorCode.SEQUENCE_EXPIRED,
                "a later request or a new leader has ended \"sequence\"; repeat the request with a new one"));
      }
      return CompletableFuture.completedFuture(
          ShardResponse.newBuilder()
              .setSequence(
                  CallSequence.newBuilder().setTerm(leader.getTerm()).setNumber(++lastNumber))
              .build());
    }
    CompletableFuture<ShardResponse> response = replica.handle(request);
    lastExecutionsBySlot.put(slot, new Execution(sequence.getNumber(), request, response));
    return response;
  }

  /**
   * Returns what {@code request} overwrites, or null if a late copy does no harm: it only reads,
   * only raises a value, or is checked against the state of its transaction or restore.
   */
  private static @Nullable String findTarget(ShardRequest request) {
    if (request.hasUpdateDevice()) {
      return "device " + request.getUpdateDevice().getSubject();
    }
    if (request.hasChangeCluster()) {
      return "cluster map";
    }
    ConsumerUpdate update = request.getInspection().getConsumers();
    return switch (update.getAction()) {
      case CREATE, ADVANCE, DELETE -> "consumer " + update.getConsumer().getName();
      case LIST, GET, ACTION_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }
}
