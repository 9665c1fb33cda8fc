package io.nomadtree.server.attachment;

import static io.nomadtree.server.attachment.AttachmentStore.await;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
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
    findLostUploads(source);
    return visitNodeDirectories(
        source,
        UploadName.DIRECTORY,
        directory -> {
          Set<String> existing = Set.copyOf(await(target.listDirectory(directory)));
          Set<String> copied =
              listManifests(source, directory).stream()
                  .filter(name -> !existing.contains(name.getManifestName()))
                  .filter(
                      name ->
                          tryStep(
                              () ->
                                  readUpload(
                                      source,
                                      name,
                                      (store, stored) -> store.copyContent(stored, target))))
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
    findLostUploads(source);
    return visitNodeDirectories(
        source,
        UploadName.DIRECTORY,
        directory ->
            listManifests(source, directory).stream()
                .filter(
                    name -> tryStep(() -> readUpload(source, name, AttachmentStore::verifyContent)))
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
      reportDamage(e);
      return false;
    }
  }

  /** Copies only the receipts, so that {@code target} reports the attachments that it lacks. */
  public static void copyReceipts(ObjectStore source, ObjectStore target) {
    visitUnmatchedReceipts(
        source,
        directory -> listManifests(target, directory),
        new AttachmentStore(target)::writeReceipt);
  }

  /** Reports each confirmed upload whose manifest is missing. */
  private void findLostUploads(ObjectStore source) {
    visitUnmatchedReceipts(
        source,
        directory -> listManifests(source, UploadName.fromReceiptName(directory)),
        name -> reportDamage(new DamagedObjectException(name.getManifestName(), "is missing")));
  }

  /** Visits the receipts that {@code matchLister} does not return for their directory. */
  private static void visitUnmatchedReceipts(
      ObjectStore source,
      Function<String, List<UploadName>> matchLister,
      Consumer<UploadName> visitor) {
    var _ =
        visitNodeDirectories(
            source,
            UploadName.RECEIPT_DIRECTORY,
            directory -> {
              Set<UploadName> unmatched = new LinkedHashSet<>(listManifests(source, directory));
              matchLister.apply(directory).forEach(unmatched::remove);
              if (!unmatched.isEmpty()) {
                // An erasure deletes the receipt first.
                unmatched.retainAll(Set.copyOf(listManifests(source, directory)));
              }
              unmatched.forEach(visitor);
              return unmatched.size();
            });
  }

  private void reportDamage(NomadtreeException damage) {
    damagedCount.incrementAndGet();
    damageListener.accept(damage);
  }

  /** Returns false if an erasure has deleted the upload meanwhile. */
  private static boolean readUpload(
      ObjectStore source,
      UploadName name,
      BiConsumer<AttachmentStore, AttachmentStore.Stored> reader) {
    AttachmentStore store = new AttachmentStore(source);
    AttachmentStore.Stored stored = store.findStored(name);
    if (stored == null) {
      return false;
    }
    try {
      reader.accept(store, stored);
      return true;
    } catch (DamagedObjectException e) {
      if (store.findStored(name) == null) {
        return false;
      }
      throw e;
    }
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
              UploadName upload = UploadName.find(UploadName.fromReceiptName(name));
              if (upload != null) {
                uploads.accept(upload);
              }
            })
        .toList();
  }

  /** Returns the sum of the results of {@code visitor}. */
  private static long visitNodeDirectories(
      ObjectStore store, String topDirectory, ToLongFunction<String> visitor) {
    return listSubdirectories(store, topDirectory).stream()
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
