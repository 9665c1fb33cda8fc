package io.nomadtree.cli.backup;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.storage.Messages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Loads a backup into a new cluster. Each task streams one file, and holds one page in memory.
 * Every step is idempotent, so a restore that was interrupted can run again. For one use.
 */
final class BackupLoader {
  private final BackupClient client;
  private final Path directory;
  private final Manifest manifest;
  private final TaskGroup tasks;

  /** The shards when the restore began. They only group the records: a later split is harmless. */
  private final NavigableMap<Long, KeyRange> rangesByFirstKey =
      new TreeMap<>(Long::compareUnsigned);

  BackupLoader(BackupClient client, Path directory, Manifest manifest, TaskGroup tasks) {
    this.client = client;
    this.directory = directory;
    this.manifest = manifest;
    this.tasks = tasks;
  }

  /** Returns the new epoch, once every shard serves. */
  int loadBackup() throws IOException, InterruptedException {
    // One shard decides the epoch, so that a second run continues with that of the first.
    EpochState state =
        client
            .callFirstShard(
                selectDecidingShard(),
                BackupRequest.newBuilder().setBeginRestore(proposeEpochState()))
            .response()
            .getEpochState();
    List<BackupClient.Reply> shards =
        client.callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setBeginRestore(state));
    if (shards.stream().noneMatch(shard -> shard.response().getEpochState().getIsRestoring())) {
      throw new IOException("the cluster was already restored from this backup, and is unchanged");
    }
    shards.forEach(shard -> rangesByFirstKey.put(shard.range().firstKey(), shard.range()));
    int epoch = new Epochs(state).getCurrent();
    for (PageFile file : manifest.files()) {
      tasks.addTask(() -> file.readPages(directory, page -> sendPage(page, epoch)));
    }
    tasks.awaitTasks();
    BackupRequest.Builder finish =
        BackupRequest.newBuilder()
            .setEpoch(epoch)
            .setFinishRestore(Timestamps.parse(manifest.horizon()));
    Epochs finished =
        new Epochs(
            client.callFirstShard(BackupClient.FIRST_KEY, finish).response().getEpochState());
    client.callAllShards(KeyRange.ALL, finish.setFirstTimestamp(finished.getFirstTimestamp()));
    return epoch;
  }

  /** Returns a shard on which a restore has begun, or else the first one. */
  private KeyRange selectDecidingShard() throws IOException {
    List<BackupClient.Reply> shards =
        client.callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setReadState(true));
    List<BackupClient.Reply> begun =
        shards.stream()
            .filter(shard -> new Epochs(shard.response().getEpochState()).isRestored())
            .toList();
    if (begun.size() < shards.size()
        && begun.stream().anyMatch(shard -> !shard.response().getEpochState().getIsRestoring())) {
      throw new IOException(
          "a shard has lost its data since this cluster was restored; restore into a new cluster that was created with --for-restore");
    }
    return begun.isEmpty() ? BackupClient.FIRST_KEY : begun.getFirst().range();
  }

  /** The restored backup does not count as the last one, because it can be a copy. */
  private EpochState proposeEpochState() {
    EpochState.Builder state =
        EpochState.newBuilder()
            .setReceiptSecret(
                ByteString.fromHex(Objects.requireNonNullElse(manifest.receiptSecret(), "")));
    manifest.origins().forEach(origin -> state.addOrigins(origin.toMessage()));
    int epoch = 2 + client.options().random().nextInt(Integer.MAX_VALUE - 1);
    return state
        .addOrigins(new Manifest.Origin(epoch, manifest.epoch(), manifest.timestamp()).toMessage())
        .build();
  }

  /** A page for one shard goes as it is, because compression is most of this command's work. */
  private void sendPage(ByteString compressedPage, int epoch) {
    Map<KeyRange, List<BackupRecord>> recordsByRange =
        Messages.parse(BackupPage.parser(), Zstd.decompress(compressedPage.toByteArray()))
            .getRecordsList()
            .stream()
            .collect(Collectors.groupingBy(this::getRange));
    recordsByRange.forEach(
        (range, records) -> {
          ByteString part =
              recordsByRange.size() == 1
                  ? compressedPage
                  : Chunks.compress(
                      BackupPage.newBuilder().addAllRecords(records).build().toByteArray());
          client.callAllShards(
              range, BackupRequest.newBuilder().setEpoch(epoch).setRestorePage(part));
        });
  }

  private KeyRange getRange(BackupRecord record) {
    return record.hasPlacementKey()
        ? Objects.requireNonNull(rangesByFirstKey.floorEntry(record.getPlacementKey())).getValue()
        : KeyRange.ALL;
  }
}
