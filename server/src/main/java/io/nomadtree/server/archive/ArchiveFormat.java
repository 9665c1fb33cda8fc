package io.nomadtree.server.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSegment;
import io.nomadtree.server.proto.ArchivedAccess;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Encodes and decodes the objects of the archive. Each has a magic number, the format version, a
 * message of archive.proto and a CRC-32C of all that. The message repeats the parts of the object's
 * name, so an object proves its own integrity and identity, and no other object holds its hash.
 *
 * <p>The decoders throw {@link DamagedObjectException} for a damaged or misplaced object, and
 * {@code UNSUPPORTED_VERSION} for one of a later release.
 */
public final class ArchiveFormat {
  /** Only the manifests of cluster version 1 have it. Every reader of the log begins with one. */
  public static final int VERSION = 2;

  private static final int FIRST_VERSION = 1;

  /** "NTAR" in ASCII. */
  private static final int MAGIC = 0x4e544152;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private ArchiveFormat() {}

  public static String getName(ArchiveHeader header) {
    return ArchiveNames.getHeaderName(header.getEpoch());
  }

  public static String getName(ArchiveManifest manifest) {
    return ArchiveNames.getManifestName(manifest.getEpoch(), manifest.getNumber());
  }

  public static String getName(ArchiveSegment segment) {
    return ArchiveNames.getSegmentName(
        segment.getEpoch(), segment.getShardId(), segment.getFirstPosition());
  }

  public static String getName(ArchivedAccess access) {
    return ArchiveNames.getAccessName(access.getEpoch(), access.getList().getDigest());
  }

  public static ByteString encodeAccess(ArchivedAccess access) {
    return encodeObject(access, List.of());
  }

  public static ByteString encodeHeader(ArchiveHeader header) {
    return encodeObject(header, List.of());
  }

  public static ByteString encodeManifest(ArchiveManifest manifest) {
    return encodeObject(manifest, List.of());
  }

  public static ByteString encodeSegment(ArchiveSegment segment) {
    return encodeObject(segment, List.of());
  }

  /** Encodes {@code segment} with {@code serializedEntries} after its own, without parsing them. */
  public static ByteString encodeSegment(ArchiveSegment segment, List<byte[]> serializedEntries) {
    return encodeObject(segment, serializedEntries);
  }

  public static ArchivedAccess decodeAccess(String name, ByteString content) {
    return decodeObject(name, content, ArchivedAccess.parser(), ArchiveFormat::getName);
  }

  public static ArchiveHeader decodeHeader(String name, ByteString content) {
    return decodeObject(name, content, ArchiveHeader.parser(), ArchiveFormat::getName);
  }

  public static ArchiveManifest decodeManifest(String name, ByteString content) {
    return decodeObject(name, content, ArchiveManifest.parser(), ArchiveFormat::getName);
  }

  /** The result shares {@code content}. */
  public static ArchiveSegment decodeSegment(String name, ByteString content) {
    ArchiveSegment segment =
        decodeObject(name, content, ArchiveSegment.parser(), ArchiveFormat::getName);
    if (segment.getEntriesCount() == 0) {
      throw new DamagedObjectException(name, "is damaged: it has no entry");
    }
    for (ArchiveEntry entry : segment.getEntriesList()) {
      if (entry.getKindCase() == ArchiveEntry.KindCase.KIND_NOT_SET) {
        throw createVersionError(name, "an unknown kind of entry");
      }
    }
    return segment;
  }

  private static ByteString encodeObject(MessageLite message, List<byte[]> serializedEntries) {
    int messageBytes = message.getSerializedSize();
    for (byte[] entry : serializedEntries) {
      messageBytes +=
          CodedOutputStream.computeByteArraySize(ArchiveSegment.ENTRIES_FIELD_NUMBER, entry);
    }
    byte[] bytes = new byte[PREFIX_BYTES + messageBytes + CHECKSUM_BYTES];
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(bytes, PREFIX_BYTES, messageBytes);
      message.writeTo(output);
      for (byte[] entry : serializedEntries) {
        output.writeByteArray(ArchiveSegment.ENTRIES_FIELD_NUMBER, entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer buffer =
        ByteBuffer.wrap(bytes)
            .putInt(MAGIC)
            .putInt(
                message instanceof ArchiveManifest manifest && manifest.getClusterVersion() > 0
                    ? VERSION
                    : FIRST_VERSION);
    buffer.putInt(bytes.length - CHECKSUM_BYTES, computeChecksum(buffer));
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static <T> T decodeObject(
      String name, ByteString content, Parser<T> parser, Function<T, String> getOwnName) {
    ByteBuffer buffer = content.asReadOnlyByteBuffer().slice();
    int checksumOffset = content.size() - CHECKSUM_BYTES;
    if (checksumOffset < PREFIX_BYTES
        || buffer.getInt(0) != MAGIC
        || buffer.getInt(checksumOffset) != computeChecksum(buffer)) {
      throw new DamagedObjectException(name, "is damaged: its checksum is wrong");
    }
    int version = buffer.getInt(Integer.BYTES);
    if (version < FIRST_VERSION || version > VERSION) {
      throw createVersionError(name, "format " + Integer.toUnsignedString(version));
    }
    T message;
    try {
      message = Messages.parse(parser, content.substring(PREFIX_BYTES, checksumOffset));
    } catch (StorageException e) {
      throw new DamagedObjectException(name, "is damaged: its message cannot be parsed");
    }
    String ownName = getOwnName.apply(message);
    if (!ownName.equals(name)) {
      throw new DamagedObjectException(name, "is damaged: it has the content of " + ownName);
    }
    return message;
  }

  private static int computeChecksum(ByteBuffer object) {
    CRC32C checksum = new CRC32C();
    checksum.update(object.slice(0, object.limit() - CHECKSUM_BYTES));
    return (int) checksum.getValue();
  }

  private static NomadtreeException createVersionError(String name, String feature) {
    return new NomadtreeException(
        ErrorCode.UNSUPPORTED_VERSION,
        "object %s has %s, which needs a later release".formatted(name, feature));
  }
}
