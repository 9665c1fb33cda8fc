package io.nomadtree.server.recovery;

import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ReplicaSummary;
import io.nomadtree.server.proto.SalvageResponse;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The best surviving replica of each range of keys.
 *
 * @param sources in key order, covering all keys
 */
public record SalvagePlan(List<Source> sources) {
  /** Of two replicas that have a key, the one with the smaller range has applied a later split. */
  private static final Comparator<ReplicaSummary> REPLICA_ORDER =
      Comparator.comparing(
              (ReplicaSummary replica) -> replica.getLastKey() - replica.getFirstKey(),
              (first, second) -> Long.compareUnsigned(second, first))
          .thenComparingInt(replica -> replica.getLast().getTerm())
          .thenComparingLong(replica -> replica.getLast().getIndex())
          .thenComparingLong(ReplicaSummary::getAppliedIndex);

  /**
   * Where the keys of {@code range} are read.
   *
   * @param replica null if none has survived
   * @param hasMajority whether enough replicas have survived that it has every acknowledged commit
   */
  public record Source(KeyRange range, @Nullable ReplicaSummary replica, boolean hasMajority) {}

  /** {@code descriptions} has the answer of each running node, and at least one. */
  public static SalvagePlan create(List<SalvageResponse> descriptions) {
    ClusterMap map =
        descriptions.stream()
            .map(SalvageResponse::getMap)
            .max(Comparator.comparingLong(ClusterMap::getVersion))
            .orElseThrow();
    List<ReplicaSummary> replicas =
        descriptions.stream().flatMap(node -> node.getReplicasList().stream()).toList();
    NavigableSet<Long> firstKeys = new TreeSet<>(Long::compareUnsigned);
    firstKeys.add(KeyRange.ALL.firstKey());
    for (ReplicaSummary replica : replicas) {
      firstKeys.add(replica.getFirstKey());
      firstKeys.add(replica.getLastKey() + 1);
    }
    List<Source> sources = new ArrayList<>();
    for (long firstKey : firstKeys) {
      long endKey = Objects.requireNonNullElse(firstKeys.higher(firstKey), 0L);
      ReplicaSummary best =
          replicas.stream()
              .filter(
                  replica ->
                      new KeyRange(replica.getFirstKey(), replica.getLastKey()).contains(firstKey))
              .max(REPLICA_ORDER)
              .orElse(null);
      KeyRange range = new KeyRange(firstKey, endKey - 1);
      sources.add(new Source(range, best, best != null && hasMajority(map, replicas, best, range)));
    }
    return new SalvagePlan(sources);
  }

  private static boolean hasMajority(
      ClusterMap map, List<ReplicaSummary> replicas, ReplicaSummary best, KeyRange range) {
    List<Integer> voterNodeIds = map.getShards(best.getShardId()).getVoterNodeIdsList();
    long intactCount =
        replicas.stream()
            .filter(replica -> replica.getShardId() == best.getShardId() && replica.getIsIntact())
            .filter(replica -> voterNodeIds.contains(replica.getNodeId()))
            .count();
    // Otherwise the replica has missed a split, and the keys belong to another shard.
    boolean ownsRange = range.firstKey() == best.getFirstKey();
    return ownsRange && intactCount > voterNodeIds.size() / 2;
  }

  /**
   * Returns the highest timestamp at which the sources hold every commit completely. It is 0, for
   * the empty tree, if some keys have no replica.
   */
  public long getCut() {
    return sources.stream()
        .mapToLong(source -> source.replica == null ? 0 : source.replica.getCompleteThrough())
        .min()
        .orElseThrow();
  }

  /** Returns the timestamp at or below which history can be missing. */
  public long getHorizon() {
    return streamReplicas()
        .mapToLong(replica -> replica.getCounters().getHorizon())
        .max()
        .orElse(0);
  }

  /** Returns whether the sources alone give the tree at the cut. */
  public boolean hasSnapshot() {
    return getCut() >= getHorizon();
  }

  /** Returns the timestamp of the last backup that a source knows of, or 0. */
  public long getLastBackup() {
    return streamReplicas()
        .mapToLong(replica -> replica.getEpochState().getLastBackup())
        .max()
        .orElse(0);
  }

  /** Returns whether a restore into this cluster is unfinished, so that it has only a part. */
  public boolean isRestoring() {
    return streamReplicas()
        .map(ReplicaSummary::getEpochState)
        .anyMatch(state -> state.getIsRestoring() || state.getAwaitsTail());
  }

  public Instant toInstant(long timestamp) {
    TimeCorrections corrections =
        streamReplicas()
            .map(ReplicaSummary::getTimeline)
            .max(Comparator.comparingLong(TimeCorrections::getVersion))
            .orElse(TimeCorrections.getDefaultInstance());
    return Instant.ofEpochMilli(new Timeline(corrections).toUnixMillis(timestamp));
  }

  public Epochs getEpochs() {
    return new Epochs(
        streamReplicas()
            .map(ReplicaSummary::getEpochState)
            .max(Comparator.comparingInt(EpochState::getOriginsCount))
            .orElse(EpochState.getDefaultInstance()));
  }

  private Stream<ReplicaSummary> streamReplicas() {
    return sources.stream().map(Source::replica).filter(Objects::nonNull);
  }
}
