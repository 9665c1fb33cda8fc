package io.nomadtree.server.attachment;

import static io.nomadtree.server.attachment.AttachmentStore.await;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.AttachmentManifest.Part;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Copies or checks all complete attachments of a store, for backups and restores. It blocks. */
public final class AttachmentCopier {
  /** Each task holds one part in memory. */
  private static final int TASK_COUNT = 16;

  private final Consumer<NomadtreeException> damageListener;
  private final AtomicLong damagedCount = new AtomicLong();

  /** {@code damageListener} runs on any thread, for each attachment that is skipped. */
  public AttachmentCopier(Consumer<NomadtreeException> damageListener) {
    this.damageListener = damageListener;
  }

  public long getDamagedCount() {
    return damagedCount.get();
  }

  /** Copies the attachments that {@code target} lacks, and returns their count. */
  public long copyAll(ObjectStore source, ObjectStore target) {
    // An erasure must find the content of failed work from the moment that it exists.
    Set<String> markers = Set.copyOf(await(target.listDirectory(UploadName.FAILED_DIRECTORY)));
    for (String marker : await(source.listDirectory(UploadName.FAILED_DIRECTORY))) {
      if (!markers.contains(marker)) {
        var _ = tryStep(() -> copyObject(source, target, marker));
      }
    }
    return visitNodeDirectories(
        source,
        directory -> {
          Set<String> existing = Set.copyOf(await(target.listDirectory(directory)));
          Set<String> copied =
              listManifests(source, directory).stream()
                  .filter(name -> !existing.contains(name.getManifestName()))
                  .filter(name -> tryStep(() -> copyUpload(source, target, name)))
                  .map(UploadName::getManifestName)
                  .collect(Collectors.toSet());
          // A cluster accepts the objects of an erased attachment, and does not keep them.
          return copied.isEmpty()
              ? 0
              : await(target.listDirectory(directory)).stream().filter(copied::contains).count();
        });
  }

  /** Checks the hash of each attachment, and returns their count. */
  public long verifyAll(ObjectStore source) {
    AttachmentStore store = new AttachmentStore(source);
    return visitNodeDirectories(
        source,
        directory ->
            listManifests(source, directory).stream()
                .filter(name -> tryStep(() -> verifyUpload(store, name)))
                .count());
  }

  private boolean tryStep(BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } catch (NomadtreeException e) {
      // The API has no code of its own for a damaged object.
      if (e.getCode() != ErrorCode.MALFORMED) {
        throw e;
      }
      damagedCount.incrementAndGet();
      damageListener.accept(e);
      return false;
    }
  }

  /** Returns false if an erasure has deleted the upload meanwhile. */
  private static boolean verifyUpload(AttachmentStore store, UploadName name) {
    AttachmentStore.Stored stored = store.findStored(name);
    if (stored == null) {
      return false;
    }
    try {
      store.verifyContent(stored);
      return true;
    } catch (DamagedObjectException e) {
      if (store.findStored(name) == null) {
        return false;
      }
      throw e;
    }
  }

  /** Returns false if an erasure has deleted the upload meanwhile. */
  private static boolean copyUpload(ObjectStore source, ObjectStore target, UploadName name) {
    AttachmentStore store = new AttachmentStore(source);
    AttachmentStore.Stored stored = store.findStored(name);
    if (stored == null) {
      return false;
    }
    for (Part part : stored.manifest().getPartsList()) {
      if (!copyObject(source, target, name.getPartName(part))) {
        if (store.findStored(name) == null) {
          return false;
        }
        throw new DamagedObjectException(name.getPartName(part), "is missing");
      }
    }
    await(target.putObject(name.getManifestName(), stored.manifest().toByteString()));
    return true;
  }

  private static boolean copyObject(ObjectStore source, ObjectStore target, String name) {
    ByteString content = await(source.getObject(name)).orElse(null);
    if (content != null) {
      await(target.putObject(name, content));
    }
    return content != null;
  }

  private static List<UploadName> listManifests(ObjectStore store, String nodeDirectory) {
    return await(store.listDirectory(nodeDirectory)).stream()
        .filter(name -> !name.endsWith("/"))
        .<UploadName>mapMulti(
            (name, uploads) -> {
              UploadName upload = UploadName.find(name);
              if (upload != null) {
                uploads.accept(upload);
              }
            })
        .toList();
  }

  /** Returns the sum of the results of {@code visitor}. */
  private static long visitNodeDirectories(ObjectStore store, ToLongFunction<String> visitor) {
    return listSubdirectories(store, UploadName.DIRECTORY).stream()
        .filter(group -> !group.equals(UploadName.FAILED_DIRECTORY))
        .flatMap(group -> listSubdirectories(store, group).stream())
        .gather(Gatherers.mapConcurrent(TASK_COUNT, key -> listSubdirectories(store, key)))
        .flatMap(List::stream)
        .gather(Gatherers.mapConcurrent(TASK_COUNT, visitor::applyAsLong))
        .mapToLong(Long::longValue)
        .sum();
  }

  private static List<String> listSubdirectories(ObjectStore store, String directory) {
    return await(store.listDirectory(directory)).stream()
        .filter(name -> name.endsWith("/"))
        .toList();
  }
}
