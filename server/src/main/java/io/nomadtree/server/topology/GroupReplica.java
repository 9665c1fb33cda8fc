package io.nomadtree.server.topology;

import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.replication.ReplicatedStateMachine;
import io.nomadtree.server.replication.Replication;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.LocalReplica;
import io.nomadtree.server.rpc.NotLeaderException;
import io.nomadtree.server.runtime.Scheduler;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica that answers routed requests while it leads its group. A subclass supplies the state
 * machine and the leader. Both are confined to the group's scheduler; the public getters and {@link
 * #handle} are thread-safe.
 */
public abstract class GroupReplica implements ReplicatedStateMachine, LocalReplica {
  /**
   * What a node gives to each of its replicas.
   *
   * @param forkListener gets the argument of {@link #onForked}
   */
  public record Context(int nodeId, int groupId, Scheduler scheduler, IntConsumer forkListener) {}

  private final Context context;
  private final CompletableFuture<ReplicatedLog> log = new CompletableFuture<>();

  /** By arrival number, so that they fail in a deterministic order. */
  private final Map<Long, CompletableFuture<ShardResponse>> pendingResponses =
      new ConcurrentHashMap<>();

  private volatile long servingTerm;
  private final AtomicLong requestCount = new AtomicLong();
  private final Map<Enum<?>, LongAdder> requestCountsByKind = new ConcurrentHashMap<>();

  protected GroupReplica(Context context) {
    this.context = context;
  }

  protected abstract void beginTerm(long term);

  protected abstract void endTerm();

  /** Runs during a term. The future can complete on any thread, and need not once the term ends. */
  protected abstract CompletableFuture<ShardResponse> serve(ShardRequest request);

  /** Adds what the state machine knows. Any thread can call it. */
  protected void describeState(ReplicaStatus.Builder status) {}

  /** Lets a leader do what the latest map asks of it. Another thread calls it periodically. */
  protected void followMap() {}

  protected final Context getContext() {
    return context;
  }

  protected final ReplicatedLog getLog() {
    return log.join();
  }

  final long getRequestCount() {
    return requestCount.get();
  }

  /** Returns the requests that this replica has served as the leader, by kind in lower case. */
  final Map<String, Long> getRequestCountsByKind() {
    Map<String, Long> counts = new TreeMap<>();
    requestCountsByKind.forEach(
        (kind, count) ->
            counts.merge(kind.name().toLowerCase(Locale.ROOT), count.sum(), Long::sum));
    return counts;
  }

  final void start(Replication replication, GroupPlacement placement) {
    log.complete(replication.startReplica(context.groupId, placement, context.scheduler, this));
  }

  public final ReplicaStatus getStatus() {
    ReplicatedLog.LogStatus logStatus = getLog().getStatus();
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShardId(context.groupId)
            .setLeaderNodeId(logStatus.leaderNodeId())
            .setServing(servingTerm != 0)
            .setTerm(logStatus.term())
            .setCommitIndex(logStatus.commitIndex())
            .setAppliedIndex(logStatus.appliedIndex())
            .setWaitingFor(logStatus.waitingFor());
    describeState(status);
    return status.build();
  }

  @Override
  public final void onLeadershipGained(long term) {
    beginTerm(term);
    servingTerm = term;
  }

  @Override
  public final void onLeadershipLost() {
    servingTerm = 0;
    endTerm();
    new TreeMap<>(pendingResponses)
        .values()
        .forEach(
            response -> response.completeExceptionally(new NotLeaderException(context.groupId)));
    pendingResponses.clear();
  }

  @Override
  public final void onForked(int newGroupId) {
    context.forkListener.accept(newGroupId);
  }

  @Override
  public final @Nullable CommitWitness getWitness() {
    return getLog().getWitness();
  }

  @Override
  public final LeaderHint getLeaderHint() {
    long term = servingTerm;
    if (term != 0) {
      return LeaderHint.newBuilder().setNodeId(context.nodeId).setTerm(term).build();
    }
    ReplicatedLog.LogStatus status = getLog().getStatus();
    return LeaderHint.newBuilder()
        .setNodeId(status.leaderNodeId() == context.nodeId ? 0 : status.leaderNodeId())
        .setTerm(status.term())
        .build();
  }

  @Override
  public final CompletableFuture<ShardResponse> handle(ShardRequest request) {
    CompletableFuture<ShardResponse> response = new CompletableFuture<>();
    context.scheduler.execute(
        () -> {
          if (servingTerm == 0) {
            response.completeExceptionally(new NotLeaderException(context.groupId));
            return;
          }
          long requestNumber = requestCount.getAndIncrement();
          Enum<?> kind =
              request.hasInspection()
                  ? request.getInspection().getKindCase()
                  : request.getKindCase();
          requestCountsByKind.computeIfAbsent(kind, _ -> new LongAdder()).increment();
          pendingResponses.put(requestNumber, response);
          Executor completer =
              completion -> {
                pendingResponses.remove(requestNumber);
                completion.run();
              };
          Futures.onComplete(
              serve(request), completer, response::complete, response::completeExceptionally);
        });
    return response;
  }
}
