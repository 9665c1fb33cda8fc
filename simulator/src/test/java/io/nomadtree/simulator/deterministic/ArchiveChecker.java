package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSegment;
import io.nomadtree.server.proto.ArchivedDecision;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the archive of a cluster in its first epoch with the verdicts that it stores. */
final class ArchiveChecker {
  private static final int EPOCH = 1;
  private static final int MAX_VERDICT_COUNT = 10_000;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final MemoryObjectStore store;

  ArchiveChecker(Simulation simulation, SimulatedCluster cluster, MemoryObjectStore store) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.store = store;
  }

  /** Runs until every shard has a leader with an empty queue, and a manifest covers its entries. */
  void awaitCaughtUp() {
    long deadlineMillis = simulation.getNowMillis() + 60_000;
    while (!isCaughtUp()) {
      assertThat(simulation.getNowMillis())
          .as(() -> "time to archive; " + cluster.getReplicas())
          .isLessThan(deadlineMillis);
      simulation.runFor(50);
    }
  }

  private boolean isCaughtUp() {
    List<ReplicaStatus> leaders =
        cluster.getReplicas().stream().filter(ReplicaStatus::hasArchive).toList();
    return leaders.size() == cluster.getMap().getShardsCount() - 1
        && leaders.stream()
            .map(ReplicaStatus::getArchive)
            .allMatch(status -> status.getLagMillis() == 0 && status.getQueuedBytes() == 0);
  }

  /**
   * Requires that each manifest covers every entry up to its timestamp, and that the archive has
   * each stored verdict once and no other.
   */
  void checkArchive() {
    awaitCaughtUp();
    List<ArchiveManifest> manifests = listManifests();
    ArchiveManifest last = manifests.getLast();
    long previousTimestamp = 0;
    Map<Integer, NavigableMap<Long, ArchiveEntry>> entriesByShard = readEntriesByShard();
    for (ArchiveManifest manifest : manifests) {
      assertThat(manifest.getTimestamp()).isGreaterThan(previousTimestamp);
      previousTimestamp = manifest.getTimestamp();
      checkManifest(manifest, entriesByShard);
    }
    assertThat(last.getNumber()).isEqualTo(manifests.size());
    listEntries().forEach(entry -> checkEffects(entry.getDecision()));
    assertThat(selectVerdicts(listArchivedVerdicts(), last))
        .containsExactlyInAnyOrderElementsOf(
            listStoredVerdicts().stream()
                .filter(verdict -> verdict.getTimestamp() > last.getCompleteAfter())
                .map(ArchiveChecker::identifyVerdict)
                .toList());
    manifests.forEach(_ -> cluster.getCoverage().count("archiveManifests"));
  }

  private static List<Verdict> selectVerdicts(List<Verdict> verdicts, ArchiveManifest manifest) {
    return verdicts.stream()
        .filter(verdict -> verdict.getTimestamp() > manifest.getCompleteAfter())
        .filter(verdict -> verdict.getTimestamp() <= manifest.getTimestamp())
        .map(ArchiveChecker::identifyVerdict)
        .toList();
  }

  private static Verdict identifyVerdict(Verdict verdict) {
    return Verdict.newBuilder()
        .setTransaction(verdict.getTransaction())
        .setStatus(verdict.getStatus())
        .setTimestamp(verdict.getTimestamp())
        .build();
  }

  private static void checkManifest(
      ArchiveManifest manifest, Map<Integer, NavigableMap<Long, ArchiveEntry>> entriesByShard) {
    long nextKey = 0;
    Map<Integer, Long> nextPositionsByShard = new HashMap<>();
    for (ManifestShard shard : manifest.getShardsList()) {
      assertThat(shard.getFirstKey()).isEqualTo(nextKey);
      nextKey = shard.getLastKey() + 1;
      nextPositionsByShard.put(shard.getShardId(), shard.getNextPosition());
      assertThat(
              entriesByShard
                  .getOrDefault(shard.getShardId(), new TreeMap<>())
                  .subMap(shard.getFirstPosition(), shard.getNextPosition())
                  .values())
          .as(() -> "entries of " + shard)
          .hasSize((int) (shard.getNextPosition() - shard.getFirstPosition()))
          .allMatch(entry -> entry.getTimestamp() <= shard.getHighestTimestamp());
    }
    assertThat(nextKey).as("the key after the last shard").isZero();
    entriesByShard.forEach(
        (shardId, entries) ->
            assertThat(entries.tailMap(nextPositionsByShard.getOrDefault(shardId, 0L)).values())
                .as(() -> "later entries of shard " + shardId + " than those of " + manifest)
                .noneMatch(entry -> getFirstTimestamp(entry) <= manifest.getTimestamp()));
  }

  private static void checkEffects(ArchivedDecision decision) {
    Set<Long> commitTimestamps =
        listVerdicts(decision).stream()
            .filter(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED)
            .map(Verdict::getTimestamp)
            .collect(Collectors.toSet());
    assertThat(decision.getPartitionWritesList())
        .map(write -> Messages.parse(PartitionWrite.parser(), write).getWriter().getTimestamp())
        .allMatch(commitTimestamps::contains);
  }

  private static long getFirstTimestamp(ArchiveEntry entry) {
    List<Verdict> verdicts = listVerdicts(entry.getDecision());
    return verdicts.isEmpty() ? entry.getTimestamp() : verdicts.getFirst().getTimestamp();
  }

  List<ArchiveManifest> listManifests() {
    return selectObjects(ArchiveNames.getManifestDirectory(EPOCH)).entrySet().stream()
        .map(object -> ArchiveFormat.decodeManifest(object.getKey(), object.getValue()))
        .toList();
  }

  /** Returns the entries of all segments, also those that no manifest covers. */
  List<ArchiveEntry> listEntries() {
    return readEntriesByShard().values().stream()
        .flatMap(entries -> entries.values().stream())
        .toList();
  }

  List<Verdict> listArchivedVerdicts() {
    return listEntries().stream()
        .flatMap(entry -> listVerdicts(entry.getDecision()).stream())
        .toList();
  }

  private static List<Verdict> listVerdicts(ArchivedDecision decision) {
    return decision.getCompressedChunk().isEmpty()
        ? List.of()
        : ChunkCodec.decodeDecided(decision.getCompressedChunk(), decision.getPartitionWritesList())
            .getTransactionsList()
            .stream()
            .map(StoredTransaction::getVerdict)
            .toList();
  }

  private Map<Integer, NavigableMap<Long, ArchiveEntry>> readEntriesByShard() {
    Map<Integer, NavigableMap<Long, ArchiveEntry>> entriesByShard = new TreeMap<>();
    selectObjects(ArchiveNames.getSegmentDirectory(EPOCH))
        .forEach(
            (name, content) -> {
              ArchiveSegment segment = ArchiveFormat.decodeSegment(name, content);
              NavigableMap<Long, ArchiveEntry> entries =
                  entriesByShard.computeIfAbsent(segment.getShardId(), _ -> new TreeMap<>());
              for (int i = 0; i < segment.getEntriesCount(); i++) {
                assertThat(entries.put(segment.getFirstPosition() + i, segment.getEntries(i)))
                    .as("an entry that %s repeats", name)
                    .isNull();
              }
            });
    return entriesByShard;
  }

  /** Includes those that the retention has deleted. */
  private Map<String, ByteString> selectObjects(String directory) {
    String end = directory + Character.MAX_VALUE;
    Map<String, ByteString> objects = new TreeMap<>(store.getObjects().subMap(directory, end));
    objects.putAll(store.getDeletedObjects().subMap(directory, end));
    return objects;
  }

  private List<Verdict> listStoredVerdicts() {
    List<Verdict> verdicts = new ArrayList<>();
    FindTransactionsRequest.Builder request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(MAX_VERDICT_COUNT);
    while (true) {
      var page = cluster.call((node, operator) -> node.findTransactions(operator, request.build()));
      page.getRecordsList().forEach(record -> verdicts.add(record.getVerdict()));
      if (!page.getHasMore()) {
        return verdicts;
      }
      request.setAfterTimestamp(verdicts.getLast().getTimestamp());
    }
  }
}
