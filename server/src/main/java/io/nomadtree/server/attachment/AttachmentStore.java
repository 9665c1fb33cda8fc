package io.nomadtree.server.attachment;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.AttachmentManifest;
import io.nomadtree.server.proto.AttachmentManifest.Part;
import io.nomadtree.server.rpc.Futures;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The content of attachments in an object store. The parts of an upload stay as they have arrived,
 * and only a damaged one is replaced. Its manifest is written last, once the parts have the hash.
 * So no node has any state of an upload. Thread-safe; a method blocks unless it returns a future.
 */
public record AttachmentStore(ObjectStore objects) {
  /** Of a stored part, and of one read. */
  public static final int MAX_PART_BYTES = 4 << 20;

  /** Bounds the requests of one read, because a weak link leaves small parts. */
  private static final int MAX_PARTS_PER_READ = 32;

  /** A complete upload. */
  public record Stored(UploadName name, Attachment attachment, AttachmentManifest manifest) {}

  /** Returns the complete uploads of {@code attachment}. There are several after a restore. */
  public List<UploadName> listUploads(Attachment attachment) {
    List<UploadName> uploads = new ArrayList<>();
    for (String name :
        await(objects.listDirectory(UploadName.getNodeDirectory(attachment.node())))) {
      UploadName upload = UploadName.find(name);
      if (upload != null
          && name.equals(UploadName.of(attachment, upload.timestamp()).getManifestName())) {
        uploads.add(upload);
      }
    }
    return uploads;
  }

  /** Returns null unless the upload is complete. */
  public @Nullable Stored findStored(UploadName name) {
    ByteString bytes = await(objects.getObject(name.getManifestName())).orElse(null);
    if (bytes == null) {
      return null;
    }
    AttachmentManifest manifest = parseManifest(name.getManifestName(), bytes);
    return new Stored(name, Attachment.parse(manifest.getAttachment()), manifest);
  }

  public static AttachmentManifest parseManifest(String name, ByteString bytes) {
    try {
      return AttachmentManifest.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      throw new DamagedObjectException(name, "is damaged: it is no manifest");
    }
  }

  /** Lets an erasure find an upload whose node may never exist. */
  public void markFailed(UploadName name, Attachment attachment, TransactionId transaction) {
    AttachmentManifest marker = createManifest(attachment, transaction).build();
    await(objects.putObject(name.getMarkerName(), marker.toByteString()));
  }

  /**
   * Stores all of a small attachment as one object, which replaces a damaged one. Throws if the
   * content lacks the hash.
   */
  public void storeWhole(
      UploadName name, Attachment attachment, TransactionId transaction, ByteString content) {
    MessageDigest digest = Hashes.createSha256();
    content.asReadOnlyByteBufferList().forEach(digest::update);
    checkUploadedHash(attachment, Attachment.formatDigest(digest));
    AttachmentManifest.Builder manifest = createManifest(attachment, transaction);
    await(
        objects.putObject(
            name.getManifestName(), manifest.setContent(content).build().toByteString()));
  }

  /** An existing part is replaced only if it is damaged, because a manifest can name it. */
  public void storeParts(UploadName name, int offset, ByteString content) {
    for (int index = 0; index < content.size(); index += MAX_PART_BYTES) {
      int endIndex = Math.min(content.size(), index + MAX_PART_BYTES);
      Part part = Part.newBuilder().setStart(offset + index).setEnd(offset + endIndex).build();
      ByteString bytes = content.substring(index, endIndex);
      if (!await(objects.putObjectIfAbsent(name.getPartName(part), bytes))
          && !isIntact(name, part)) {
        await(objects.putObject(name.getPartName(part), bytes));
      }
    }
  }

  /**
   * Completes the upload if it has all parts, and returns the bytes that it has from the start. A
   * damaged part counts as missing, also after an earlier completion, so that the next upload
   * replaces it. If intact parts lack the hash, it deletes them and throws.
   */
  public int completeUpload(UploadName name, Attachment attachment, TransactionId transaction) {
    if (isIntact(name)) {
      await(objects.syncObject(name.getManifestName()));
      return attachment.size();
    }
    List<Part> parts = listParts(name, attachment);
    AttachmentManifest manifest = chainParts(attachment, transaction, parts);
    if (getEnd(manifest) < attachment.size()) {
      return getEnd(manifest);
    }
    String hash;
    try {
      hash = computeHash(new Stored(name, attachment, manifest));
    } catch (DamagedObjectException _) {
      parts.removeIf(part -> !isIntact(name, part));
      manifest = chainParts(attachment, transaction, parts);
      if (getEnd(manifest) < attachment.size()) {
        return getEnd(manifest);
      }
      hash = computeHash(new Stored(name, attachment, manifest));
    }
    if (!hash.equals(attachment.sha256()) && !listUploads(attachment).contains(name)) {
      await(ObjectStores.deleteDirectory(objects, name.getPartDirectory(), Runnable::run));
    }
    checkUploadedHash(attachment, hash);
    for (Part part : manifest.getPartsList()) {
      await(objects.syncObject(name.getPartName(part)));
    }
    await(objects.putObject(name.getManifestName(), manifest.toByteString()));
    return attachment.size();
  }

  private List<Part> listParts(UploadName name, Attachment attachment) {
    List<Part> parts = new ArrayList<>();
    for (String partName : await(objects.listDirectory(name.getPartDirectory()))) {
      if (name.equals(UploadName.find(partName))) {
        parts.add(UploadName.parsePart(partName));
      }
    }
    parts.removeIf(part -> part.getEnd() > attachment.size());
    return parts;
  }

  /** Returns a manifest with those of the sorted {@code parts} that leave no gap from offset 0. */
  private static AttachmentManifest chainParts(
      Attachment attachment, TransactionId transaction, List<Part> parts) {
    AttachmentManifest.Builder manifest = createManifest(attachment, transaction);
    int end = 0;
    for (Part part : parts) {
      if (part.getStart() <= end && end < part.getEnd()) {
        manifest.addParts(part);
        end = part.getEnd();
      }
    }
    return manifest.build();
  }

  private static int getEnd(AttachmentManifest manifest) {
    return manifest.getPartsCount() == 0 ? 0 : manifest.getPartsList().getLast().getEnd();
  }

  /** Returns whether the upload is complete, and its content has the hash. */
  private boolean isIntact(UploadName name) {
    try {
      Stored stored = findStored(name);
      return stored != null && computeHash(stored).equals(name.sha256());
    } catch (DamagedObjectException _) {
      return false;
    }
  }

  private boolean isIntact(UploadName name, Part part) {
    try {
      await(readPart(name, part, part.getStart(), part.getEnd()));
      return true;
    } catch (DamagedObjectException _) {
      return false;
    }
  }

  /** Returns up to {@code maxByteCount} bytes from {@code offset} on, and none only at the end. */
  public ByteString readContent(Stored stored, int offset, int maxByteCount) {
    int end = Math.min(stored.attachment.size(), offset + Math.min(maxByteCount, MAX_PART_BYTES));
    if (stored.manifest.getPartsCount() == 0) {
      ByteString content = stored.manifest.getContent();
      checkSize(stored.name.getManifestName(), content, stored.attachment.size());
      return content.substring(offset, end);
    }
    List<CompletableFuture<ByteString>> reads = new ArrayList<>();
    int position = offset;
    for (Part part : stored.manifest.getPartsList()) {
      if (position < part.getEnd() && position < end && reads.size() < MAX_PARTS_PER_READ) {
        reads.add(readPart(stored.name, part, position, Math.min(end, part.getEnd())));
        position = Math.min(end, part.getEnd());
      }
    }
    if (position == offset && offset < end) {
      throw createMissingPartsError(stored);
    }
    return ByteString.copyFrom(await(Futures.collect(reads)));
  }

  /** Throws a {@link DamagedObjectException} unless the content is whole. */
  void verifyContent(Stored stored) {
    checkStoredHash(stored, computeHash(stored));
  }

  /** Copies the parts, and then the manifest. It throws as {@link #verifyContent} before that. */
  void copyContent(Stored stored, ObjectStore target) {
    if (stored.manifest.getPartsCount() == 0) {
      verifyContent(stored);
    } else {
      MessageDigest digest = Hashes.createSha256();
      int position = 0;
      for (Part part : stored.manifest.getPartsList()) {
        if (part.getStart() > position || part.getEnd() <= position) {
          throw createMissingPartsError(stored);
        }
        ByteString content = await(readPart(stored.name, part, part.getStart(), part.getEnd()));
        content
            .substring(position - part.getStart())
            .asReadOnlyByteBufferList()
            .forEach(digest::update);
        position = part.getEnd();
        await(target.putObject(stored.name.getPartName(part), content));
      }
      checkStoredHash(stored, Attachment.formatDigest(digest));
    }
    await(target.putObject(stored.name.getManifestName(), stored.manifest.toByteString()));
  }

  private static DamagedObjectException createMissingPartsError(Stored stored) {
    return new DamagedObjectException(stored.name.getManifestName(), "is damaged: it lacks parts");
  }

  private static void checkStoredHash(Stored stored, String hash) {
    if (!hash.equals(stored.name.sha256())) {
      throw new DamagedObjectException(
          stored.name.getManifestName(), "is damaged: its content has another SHA-256");
    }
  }

  /** Records that the complete upload {@code name} is about to be confirmed. */
  public void writeReceipt(UploadName name) {
    await(objects.putObject(name.getReceiptName(), ByteString.EMPTY));
  }

  /** No reader finds the receipt without the manifest, or the manifest without its parts. */
  public CompletableFuture<Void> deleteUpload(UploadName name, Executor executor) {
    return objects
        .deleteObject(name.getReceiptName())
        .thenCompose(_ -> objects.deleteObject(name.getManifestName()))
        .thenCompose(_ -> ObjectStores.deleteDirectory(objects, name.getPartDirectory(), executor))
        .thenCompose(_ -> objects.deleteObject(name.getMarkerName()));
  }

  private CompletableFuture<ByteString> readPart(UploadName name, Part part, int start, int end) {
    String partName = name.getPartName(part);
    return ObjectStores.getRequiredObject(objects, partName)
        .thenApply(
            content -> {
              checkSize(partName, content, part.getEnd() - part.getStart());
              return content.substring(start - part.getStart(), end - part.getStart());
            });
  }

  private String computeHash(Stored stored) {
    MessageDigest digest = Hashes.createSha256();
    for (int offset = 0; offset < stored.attachment.size(); ) {
      ByteString content = readContent(stored, offset, MAX_PART_BYTES);
      content.asReadOnlyByteBufferList().forEach(digest::update);
      offset += content.size();
    }
    return Attachment.formatDigest(digest);
  }

  private static void checkSize(String name, ByteString content, int expectedSize) {
    if (content.size() != expectedSize) {
      throw new DamagedObjectException(
          name, "is damaged: it has %d bytes; expected %d".formatted(content.size(), expectedSize));
    }
  }

  private static void checkUploadedHash(Attachment attachment, String hash) {
    if (!hash.equals(attachment.sha256())) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the uploaded content has SHA-256 %s; expected %s. Upload it again from offset 0"
              .formatted(hash, attachment.sha256()));
    }
  }

  private static AttachmentManifest.Builder createManifest(
      Attachment attachment, TransactionId transaction) {
    return AttachmentManifest.newBuilder()
        .setAttachment(attachment.toString())
        .setTransaction(transaction);
  }

  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Futures.toError(e);
    }
  }
}
