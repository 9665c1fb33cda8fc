package io.nomadtree.server.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.StorageException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The base backups in an archive. Each attempt has its own directory, named by the timestamp of the
 * round before it, and is complete once it has a descriptor.
 *
 * <pre>
 * epoch-EPOCH/bases/TIMESTAMP/base       BaseBackup
 * epoch-EPOCH/bases/TIMESTAMP/pages/ID   a compressed BackupPage
 * </pre>
 */
public final class BaseBackups {
  private static final String PAGES = "pages/";

  private BaseBackups() {}

  /** Returns the directory of the base that follows the round of {@code start}. */
  public static String getDirectory(ArchiveManifest start) {
    return getParentDirectory(start.getEpoch()) + Timestamps.format(start.getTimestamp()) + "/";
  }

  public static String getDescriptorName(String directory) {
    return directory + "base";
  }

  public static String getPageName(String directory, long pageId) {
    return directory + PAGES + HexFormat.of().toHexDigits(pageId);
  }

  /**
   * Writes the descriptor, and succeeds only if one store has both it and all pages. A node whose
   * mount is gone, or that uses a copy of the archive, writes elsewhere without an error.
   */
  static CompletableFuture<Void> writeDescriptor(
      ObjectStore store, String directory, BaseBackup base) {
    String name = getDescriptorName(directory);
    return checkPages(store, directory, base)
        .thenCompose(_ -> store.putObject(name, base.toByteString()))
        .thenCompose(_ -> ObjectStores.getRequiredObject(store, name))
        .thenCompose(_ -> checkPages(store, directory, base));
  }

  /** Yields the newest base of {@code epoch} that has an intact descriptor and all of its pages. */
  static CompletableFuture<Optional<BaseBackup>> findNewest(ObjectStore store, int epoch) {
    return listDirectories(store, epoch)
        .thenCompose(directories -> findFirst(store, directories.iterator()));
  }

  private static CompletableFuture<Optional<BaseBackup>> findFirst(
      ObjectStore store, Iterator<String> directories) {
    if (!directories.hasNext()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    String directory = directories.next();
    String name = getDescriptorName(directory);
    CompletableFuture<BaseBackup> checked =
        readDescriptor(store, directory)
            .thenApply(
                base -> base.orElseThrow(() -> new DamagedObjectException(name, "is missing")))
            .thenCompose(
                base ->
                    checkPages(store, directory, base)
                        .thenCompose(_ -> store.syncObject(name))
                        .thenApply(_ -> base));
    return ObjectStores.ignoreDamage(checked)
        .thenCompose(
            base ->
                base.isPresent()
                    ? CompletableFuture.completedFuture(base)
                    : findFirst(store, directories));
  }

  private static CompletableFuture<Void> checkPages(
      ObjectStore store, String directory, BaseBackup base) {
    return store
        .listDirectory(directory + PAGES)
        .thenApply(Set::copyOf)
        .thenAccept(
            names -> {
              for (long pageId : base.getPageIdsList()) {
                String name = getPageName(directory, pageId);
                if (!names.contains(name)) {
                  throw new DamagedObjectException(
                      name, "is missing; check that all nodes use the same archive");
                }
              }
            });
  }

  /** Yields the directories of the epoch's bases, complete or not, newest first. */
  public static CompletableFuture<List<String>> listDirectories(ObjectStore store, int epoch) {
    return store
        .listDirectory(getParentDirectory(epoch))
        .thenApply(names -> names.reversed().stream().filter(name -> name.endsWith("/")).toList());
  }

  /** Yields an empty result for an incomplete base. Fails if the descriptor is damaged. */
  public static CompletableFuture<Optional<BaseBackup>> readDescriptor(
      ObjectStore store, String directory) {
    String name = getDescriptorName(directory);
    return store
        .getObject(name)
        .thenApply(
            content -> {
              try {
                return content
                    .map(bytes -> Messages.parse(BaseBackup.parser(), bytes))
                    .map(base -> checkVersion(name, base));
              } catch (StorageException e) {
                throw new DamagedObjectException(name, "is damaged: its message cannot be parsed");
              }
            });
  }

  private static BaseBackup checkVersion(String name, BaseBackup base) {
    if (base.getFormatVersion() > BackupFormat.VERSION) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "object %s has backup format %d, which needs a later release"
              .formatted(name, base.getFormatVersion()));
    }
    return base;
  }

  private static String getParentDirectory(int epoch) {
    return ArchiveNames.getEpochDirectory(epoch) + "bases/";
  }
}
