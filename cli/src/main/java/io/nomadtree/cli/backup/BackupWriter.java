package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies a running cluster into an empty directory. Each task streams one section of one key range
 * into its own file, and holds one page in memory. For one use.
 */
final class BackupWriter {
  /** A restore reads files in parallel, so a large shard gets several. */
  private static final long MAX_FILE_BYTES = 128 << 20;

  private final BackupClient client;
  private final Path directory;
  private final TaskGroup tasks;
  private final Map<String, PageFile> filesByName = new ConcurrentSkipListMap<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final AtomicLong horizon = new AtomicLong();
  private int epoch;

  BackupWriter(BackupClient client, Path directory, TaskGroup tasks) {
    this.client = client;
    this.directory = directory;
    this.tasks = tasks;
  }

  /** Returns once the backup is durable. */
  Manifest writeBackup() throws IOException, InterruptedException {
    byte[] proposedSecret = new byte[BackupService.SECRET_BYTES];
    new SecureRandom().nextBytes(proposedSecret);
    EpochState epochState =
        client
            .callAllShards(
                KeyRange.ALL,
                BackupRequest.newBuilder().setBeginBackup(ByteString.copyFrom(proposedSecret)))
            .getFirst()
            .response()
            .getEpochState();
    epoch = new Epochs(epochState).getCurrent();

    // A pin that is read later can have passed the base of a commit that the backup lacks.
    addCopyTask(
        KeyRange.ALL, ReadBackupPage.newBuilder().setSection(BackupSection.DEVICES).build());
    tasks.awaitTasks();

    long timestamp = client.readCurrentTimestamp();
    // A coordinator's verdict is logged before any participant unlocks, so all shards come first.
    List<BackupClient.Reply> seals =
        client.callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setSeal(timestamp));
    ReadBackupPage.Builder page = ReadBackupPage.newBuilder().setTimestamp(timestamp);
    for (BackupClient.Reply seal : seals) {
      addCopyTask(seal.range(), page.setSection(BackupSection.TREE).build());
      addCopyTask(seal.range(), page.setSection(BackupSection.TRANSACTIONS).build());
    }
    tasks.awaitTasks();
    // The horizon can pass a consumer's position that is read earlier.
    long copiedHorizon = horizon.get();
    addCopyTask(BackupClient.FIRST_KEY, page.setSection(BackupSection.SETTINGS).build());
    tasks.awaitTasks();

    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            Timestamps.format(timestamp),
            client.readDate(timestamp).toString(),
            Timestamps.format(copiedHorizon),
            epoch,
            epochState.getOriginsList().stream().map(Manifest.Origin::of).toList(),
            HexFormat.of().formatHex(epochState.getReceiptSecret().toByteArray()),
            List.copyOf(filesByName.values()));
    manifest.write(directory);
    return manifest;
  }

  private void addCopyTask(KeyRange range, ReadBackupPage firstPage) {
    tasks.addTask(() -> copyPages(range, firstPage));
  }

  private void copyPages(KeyRange initialRange, ReadBackupPage firstPage) throws IOException {
    String name =
        String.format(
            Locale.ROOT,
            "%05d-%s.pages",
            fileCount.incrementAndGet(),
            firstPage.getSection().name().toLowerCase(Locale.ROOT));
    try (PageFile.Writer file = new PageFile.Writer(directory, name)) {
      KeyRange range = initialRange;
      ReadBackupPage page = firstPage;
      long byteCount;
      do {
        BackupClient.Reply reply =
            client.callFirstShard(
                range, BackupRequest.newBuilder().setEpoch(epoch).setReadPage(page));
        if (!reply.range().equals(range)) {
          // Another shard has the upper keys. They are complete up to this page's position.
          addCopyTask(range.getPartFrom(reply.range().lastKey() + 1), page);
          range = reply.range();
        }
        horizon.accumulateAndGet(reply.response().getHorizon(), Math::max);
        byteCount = file.appendPage(reply.response().getPage());
        page = page.toBuilder().setPosition(reply.response().getNextPosition()).build();
      } while (!page.getPosition().isEmpty() && byteCount < MAX_FILE_BYTES);
      if (!page.getPosition().isEmpty()) {
        addCopyTask(range, page);
      }
      filesByName.put(name, file.finishFile());
    }
  }
}
