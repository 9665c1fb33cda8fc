package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BaseBackups;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.rpc.KeyRange;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks and loads the pages of a base backup. The nodes read each page that is in their own
 * archive, so the rate grows with the cluster. The command reads and sends any other page, and it
 * alone decides that one is damaged. For one restore.
 */
final class BasePages {
  private final ArchiveReader reader;
  private final @Nullable BackupClient client;

  /** The keys of each page that a node has checked. */
  private final Map<String, KeyRange> rangesByName = new ConcurrentHashMap<>();

  /** Without {@code client}, the command checks all pages. */
  BasePages(ArchiveReader reader, @Nullable BackupClient client) {
    this.reader = reader;
    this.client = client;
  }

  /** Throws a {@code DamagedObjectException} if a page is missing or damaged. */
  void verifyPages(BaseBackup base) {
    visitPages(base, this::verifyPage);
  }

  void loadPages(BaseBackup base, BackupLoader loader) {
    visitPages(base, (name, _) -> loadPage(name, loader));
  }

  private void visitPages(BaseBackup base, BiFunction<String, Long, CompletableFuture<?>> visitor) {
    String directory = BaseBackups.getDirectory(base.getStart());
    reader
        .awaiter()
        .awaitAll(
            base.getPageIdsList(),
            reader.parallelism(),
            id -> visitor.apply(BaseBackups.getPageName(directory, id), id));
  }

  /** The IDs are random, so as keys they spread the pages over the shards. */
  private CompletableFuture<?> verifyPage(String name, long id) {
    if (client == null) {
      return readPage(name);
    }
    return client
        .callFirstShard(new KeyRange(id, id), BackupRequest.newBuilder().setCheckArchivedPage(name))
        .thenCompose(
            reply -> {
              if (reply.response().getLacksPage()) {
                return readPage(name);
              }
              rangesByName.put(
                  name,
                  new KeyRange(
                      reply.response().getPageFirstKey(), reply.response().getPageLastKey()));
              return CompletableFuture.completedFuture(ByteString.EMPTY);
            });
  }

  private CompletableFuture<?> loadPage(String name, BackupLoader loader) {
    KeyRange range = rangesByName.get(name);
    CompletableFuture<Boolean> isLoaded =
        range == null
            ? CompletableFuture.completedFuture(false)
            : loader.loadArchivedPage(name, range);
    return isLoaded.thenCompose(
        isDone ->
            isDone
                ? CompletableFuture.completedFuture(null)
                : readPage(name).thenCompose(loader::sendPage).thenAccept(_ -> {}));
  }

  private CompletableFuture<ByteString> readPage(String name) {
    return ObjectStores.getRequiredObject(reader.store(), name);
  }
}
