package io.nomadtree.server.metrics;

import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.time.ClusterTime;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One gauge series for each replica of a node, computed at each scrape.
 *
 * @param replicas is thread-safe and does not block
 * @param groupCount the shards in the cluster map, with the metadata group
 */
record ReplicaMetrics(
    Supplier<List<ReplicaStatus>> replicas, IntSupplier groupCount, ClusterTime time)
    implements MultiCollector {
  /** A {@code value} of NaN omits the series. */
  private record Definition(
      String name, String help, ToDoubleBiFunction<ReplicaStatus, ClusterTime> value) {
    Definition(String name, String help, ToDoubleFunction<ReplicaStatus> value) {
      this(name, help, (status, _) -> value.applyAsDouble(status));
    }

    /** Exports a value of the leader of a shard that archives. */
    static Definition ofArchive(String name, String help, ToDoubleFunction<ArchiveStatus> value) {
      return new Definition(
          "archive_" + name,
          help,
          status -> status.hasArchive() ? value.applyAsDouble(status.getArchive()) : Double.NaN);
    }

    /** Exports the date of {@code timestamp} in Unix seconds, unless the timestamp is 0. */
    static Definition ofDate(String name, String help, ToLongFunction<ReplicaStatus> timestamp) {
      return new Definition(
          name,
          help,
          (status, time) ->
              timestamp.applyAsLong(status) == 0
                  ? Double.NaN
                  : Unit.millisToSeconds(time.getDateMillis(timestamp.applyAsLong(status))));
    }
  }

  private static final Definition LEADER =
      new Definition(
          "leader",
          "1 if this node leads and serves the shard.",
          status -> status.getServing() ? 1 : 0);

  private static final List<Definition> DEFINITIONS =
      List.of(
          new Definition(
              "waiting",
              "1 if this replica neither votes nor serves, apart from moves and splits.",
              status -> status.getWaitingFor().isEmpty() || status.getIsTransitional() ? 0 : 1),
          new Definition(
              "failing_tasks",
              "Background tasks of the leader that keep failing.",
              ReplicaStatus::getFailingTasksCount),
          new Definition("term", "The Raft term.", status -> (double) status.getTerm()),
          new Definition(
              "commit_index",
              "The last log entry known to be committed.",
              status -> (double) status.getCommitIndex()),
          new Definition(
              "applied_index",
              "The last log entry applied. The lag is its distance to the leader's commit index.",
              status -> (double) status.getAppliedIndex()),
          new Definition(
              "prepared_attempts",
              "Commit attempts of other shards that hold locks.",
              ReplicaStatus::getPreparedAttemptCount),
          new Definition(
              "stored_bytes",
              "The size that decides a split, on the leader.",
              status -> status.getServing() ? (double) status.getStoredBytes() : Double.NaN),
          Definition.ofDate(
              "horizon_timestamp_seconds",
              "History before this Unix time is pruned.",
              ReplicaStatus::getHorizon),
          Definition.ofDate(
              "last_backup_timestamp_seconds",
              "The Unix time of the snapshot in the last complete backup.",
              ReplicaStatus::getLastBackup),
          Definition.ofDate(
              "oldest_pin_timestamp_seconds",
              "The Unix time of the oldest device pin, on the leader.",
              ReplicaStatus::getOldestPin),
          Definition.ofDate(
              "old_grant_commit_timestamp_seconds",
              "The Unix time of the last commit under recorded grants on a very old base.",
              ReplicaStatus::getLastOldGrantCommit),
          Definition.ofArchive(
              "lag_seconds",
              "How long the oldest entry that no manifest covers has waited.",
              archive -> Unit.millisToSeconds(archive.getLagMillis())),
          Definition.ofArchive(
              "queued_bytes",
              "The entries that are not uploaded.",
              archive -> (double) archive.getQueuedBytes()),
          Definition.ofArchive(
              "max_queued_bytes",
              "The size at which the shard drops those entries.",
              archive -> (double) archive.getMaxQueuedBytes()),
          Definition.ofArchive(
              "failing",
              "1 if the last upload or round has failed.",
              archive -> archive.getError().isEmpty() ? 0 : 1),
          Definition.ofArchive(
              "needs_base",
              "1 if the archive is incomplete until the next base backup has finished.",
              archive -> archive.getNeedsBase() ? 1 : 0),
          Definition.ofArchive(
              "stopped",
              "1 if the archive has shown that the cluster is replaced or out of date.",
              archive -> archive.getStopReason().isEmpty() ? 0 : 1));

  @Override
  public MetricSnapshots collect() {
    List<ReplicaStatus> statuses = replicas.get();
    return new MetricSnapshots(
        Stream.concat(
                Stream.of(createGauge(LEADER, addRemoteShards(statuses))),
                DEFINITIONS.stream().map(definition -> createGauge(definition, statuses)))
            .toList());
  }

  /**
   * Adds an empty status for each other shard, so that one without a running replica has a series.
   */
  private List<ReplicaStatus> addRemoteShards(List<ReplicaStatus> statuses) {
    Map<Integer, ReplicaStatus> statusesByShard = new TreeMap<>();
    for (int shardId = 0; shardId < groupCount.getAsInt(); shardId++) {
      statusesByShard.put(shardId, ReplicaStatus.newBuilder().setShardId(shardId).build());
    }
    statuses.forEach(status -> statusesByShard.put(status.getShardId(), status));
    return List.copyOf(statusesByShard.values());
  }

  private MetricSnapshot createGauge(Definition definition, List<ReplicaStatus> statuses) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder().name("nomadtree_shard_" + definition.name).help(definition.help);
    for (ReplicaStatus status : statuses) {
      double value = definition.value.applyAsDouble(status, time);
      if (!Double.isNaN(value)) {
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of("shard", String.valueOf(status.getShardId())))
                .value(value)
                .build());
      }
    }
    return gauge.build();
  }
}
