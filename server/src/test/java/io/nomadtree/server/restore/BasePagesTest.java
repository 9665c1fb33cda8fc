package io.nomadtree.server.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.EpochState;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BasePagesTest {
  private static final int PAGES_PER_SHARD = 50;
  private static final EpochState STATE =
      EpochState.newBuilder().addOrigins(EpochOrigin.newBuilder().setEpoch(2)).build();

  /** The shard of the upper half of the keys answers a load only while the command waits. */
  private final Queue<Runnable> slowReplies = new ArrayDeque<>();

  private final List<String> loadedNames = new ArrayList<>();
  private int peakSlowLoadCount;

  @Test
  void givesASlowShardOnlyTwoPagesAtATime(@TempDir Path directory) {
    Awaiter awaiter =
        future -> {
          while (!future.isDone()) {
            slowReplies.remove().run();
          }
        };
    BackupClient client = new BackupClient(this::answerRequest);
    BackupLoader loader = new BackupLoader(client, awaiter);
    loader.beginRestore(STATE);
    BaseBackup.Builder base = BaseBackup.newBuilder();
    LongStream.rangeClosed(1, PAGES_PER_SHARD).forEach(id -> base.addPageIds(id).addPageIds(-id));

    try (ObjectStore store = new DirectoryObjectStore(directory)) {
      BasePages pages = new BasePages(new ArchiveReader(store, awaiter, 16, _ -> {}), client);
      pages.verifyPages(base.build());
      pages.loadPages(base.build(), loader);
    }

    assertThat(loadedNames).hasSize(2 * PAGES_PER_SHARD).doesNotHaveDuplicates();
    assertThat(peakSlowLoadCount).isEqualTo(2);
  }

  /** The only key of each page is its ID, to which the check is sent. */
  private CompletableFuture<BackupResponse> answerRequest(BackupRequest request) {
    boolean isSlow = request.getFirstKey() < 0;
    BackupResponse response =
        BackupResponse.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setLastKey(!isSlow && request.getLastKey() < 0 ? Long.MAX_VALUE : request.getLastKey())
            .setAwaitsRestore(true)
            .setEpochState(STATE)
            .setPageFirstKey(request.getFirstKey())
            .setPageLastKey(request.getFirstKey())
            .build();
    if (request.hasRestoreArchivedPage()) {
      loadedNames.add(request.getRestoreArchivedPage());
      if (isSlow) {
        CompletableFuture<BackupResponse> reply = new CompletableFuture<>();
        slowReplies.add(() -> reply.complete(response));
        peakSlowLoadCount = Math.max(peakSlowLoadCount, slowReplies.size());
        return reply;
      }
    }
    return CompletableFuture.completedFuture(response);
  }
}
