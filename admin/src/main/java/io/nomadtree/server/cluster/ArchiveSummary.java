package io.nomadtree.server.cluster;

import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The archive in a {@link ClusterStatus}.
 *
 * @param location null if no node that answered has an archive
 * @param lagMillis the highest of the shards that have a leader
 * @param queuedBytes the sum over those shards
 * @param stopReason why the cluster serves only backups, or null
 * @param warnings each a sentence
 */
public record ArchiveSummary(
    @Nullable String location,
    long lagMillis,
    long queuedBytes,
    boolean needsBase,
    @Nullable String stopReason,
    List<String> warnings) {
  static ArchiveSummary merge(List<StatusResponse> responses, int shardCount) {
    String location =
        responses.stream()
            .map(StatusResponse::getArchiveLocation)
            .filter(text -> !text.isEmpty())
            .findFirst()
            .orElse(null);
    List<ArchiveStatus> shards =
        responses.stream()
            .flatMap(response -> response.getReplicasList().stream())
            .map(ReplicaStatus::getArchive)
            .toList();
    boolean needsBase = shards.stream().anyMatch(ArchiveStatus::getNeedsBase);
    List<String> warnings = new ArrayList<>();
    if (location == null && !responses.isEmpty()) {
      warnings.add(
          "the cluster has no archive, so a restore loses the imports, JSON transactions and"
              + " revocations since the last backup; see 'nomadtree cluster set-archive'");
    }
    for (StatusResponse response : responses) {
      if (location != null && response.getArchiveLocation().isEmpty()) {
        warnings.add("node " + response.getNodeId() + " has no archive in its node.json");
      }
    }
    long reportedShardCount =
        responses.stream()
            .flatMap(response -> response.getReplicasList().stream())
            .filter(ReplicaStatus::hasArchive)
            .mapToInt(ReplicaStatus::getShardId)
            .distinct()
            .count();
    if (location != null && reportedShardCount < shardCount) {
      warnings.add(
          "the archive's lag and queue are unknown for %d of %d shards, since no leader reports them"
              .formatted(shardCount - reportedShardCount, shardCount));
    }
    if (needsBase) {
      warnings.add("the archive is incomplete until the next base backup has finished");
    }
    shards.stream()
        .map(ArchiveStatus::getError)
        .filter(error -> !error.isEmpty())
        .distinct()
        .forEach(error -> warnings.add("archiving fails: " + error));
    return new ArchiveSummary(
        location,
        shards.stream().mapToLong(ArchiveStatus::getLagMillis).max().orElse(0),
        shards.stream().mapToLong(ArchiveStatus::getQueuedBytes).sum(),
        needsBase,
        shards.stream()
            .map(ArchiveStatus::getStopReason)
            .filter(reason -> !reason.isEmpty())
            .findFirst()
            .orElse(null),
        warnings);
  }
}
