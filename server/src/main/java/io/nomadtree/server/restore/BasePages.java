package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BaseBackups;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Checks and loads the pages of a base backup. The nodes read each page that is in their own
 * archive, so the rate grows with the cluster. The command reads and sends any other page, and it
 * alone decides that one is damaged. For one restore.
 */
final class BasePages {
  private static final int STREAMS_PER_SHARD = 2;

  private final ArchiveReader reader;
  private final @Nullable BackupClient client;

  /** The keys of each page that a node has checked. */
  private final Map<String, KeyRange> rangesByName = new ConcurrentHashMap<>();

  private final Set<BaseBackup> verifiedBases = new HashSet<>();

  /** Without {@code client}, the command checks all pages. */
  BasePages(ArchiveReader reader, @Nullable BackupClient client) {
    this.reader = reader;
    this.client = client;
  }

  /** Throws a {@code DamagedObjectException} if a page is missing or damaged. */
  void verifyPages(BaseBackup base) {
    if (verifiedBases.contains(base)) {
      return;
    }
    reader
        .awaiter()
        .awaitAll(
            base.getPageIdsList(), reader.parallelism(), id -> verifyPage(getName(base, id), id));
    verifiedBases.add(base);
  }

  /**
   * A shard loads few of its own pages at a time. With one window for all, the pages of the slowest
   * node would come to fill it, and then that node's heap.
   */
  void loadPages(BaseBackup base, BackupLoader loader) {
    List<String> relayedNames = new ArrayList<>();
    Map<KeyRange, Queue<String>> namesByShard = new LinkedHashMap<>();
    for (long id : base.getPageIdsList()) {
      String name = getName(base, id);
      KeyRange range = rangesByName.get(name);
      if (range == null) {
        relayedNames.add(name);
      } else {
        namesByShard
            .computeIfAbsent(
                loader.getShardRange(range.firstKey()), _ -> new ConcurrentLinkedQueue<>())
            .add(name);
      }
    }
    List<Queue<String>> streams =
        Collections.nCopies(STREAMS_PER_SHARD, namesByShard.values()).stream()
            .flatMap(Collection::stream)
            .toList();
    reader
        .awaiter()
        .awaitAll(streams, reader.parallelism(), names -> loadQueuedPages(names, loader));
    reader.awaiter().awaitAll(relayedNames, reader.parallelism(), name -> relayPage(name, loader));
  }

  private static String getName(BaseBackup base, long id) {
    return BaseBackups.getPageName(BaseBackups.getDirectory(base.getStart()), id);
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

  private CompletableFuture<?> loadQueuedPages(Queue<String> names, BackupLoader loader) {
    return Futures.repeat(
        Runnable::run,
        () -> {
          String name = names.poll();
          return name == null
              ? CompletableFuture.completedFuture(false)
              : loader
                  .loadArchivedPage(name, Objects.requireNonNull(rangesByName.get(name)))
                  .thenCompose(
                      isLoaded ->
                          isLoaded
                              ? CompletableFuture.<Void>completedFuture(null)
                              : relayPage(name, loader))
                  .thenApply(_ -> true);
        });
  }

  private CompletableFuture<Void> relayPage(String name, BackupLoader loader) {
    return readPage(name).thenCompose(loader::sendPage).thenAccept(_ -> {});
  }

  private CompletableFuture<ByteString> readPage(String name) {
    return ObjectStores.getRequiredObject(reader.store(), name);
  }
}
