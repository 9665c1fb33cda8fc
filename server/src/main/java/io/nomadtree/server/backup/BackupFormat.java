package io.nomadtree.server.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.BackupChunk;
import io.nomadtree.server.proto.BackupEntry;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.StoredChunk;
import java.util.List;

/**
 * The version and the pages of a backup. The nodes write and read its pages, and the command writes
 * and checks the version in its manifest, so both must have the same one.
 */
public final class BackupFormat {
  /**
   * Version 2 adds packed blocks, version 3 the headers of server-side merges and retries, version
   * 4 the records of data directory 5, and version 5 those of data directory 6.
   */
  public static final int VERSION = 5;

  /**
   * The version of a backup's directory from cluster version 1 on. Its pages are those of {@link
   * #VERSION}, but release 0.4.0 would misread their transactions.
   */
  public static final int STORED_VERSION = 6;

  /**
   * The transactions and verdicts of one upload are one record, which follows others on its page.
   */
  private static final int MAX_PAGE_BYTES = 4 * Limits.MAX_REQUEST_BYTES;

  private BackupFormat() {}

  /** Throws {@code UNSUPPORTED_VERSION} if they differ. */
  public static void checkVersions(int commandVersion, int nodeVersion) {
    if (commandVersion != nodeVersion) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the command has backup format %d and the cluster has %d; use the cluster's release"
              .formatted(commandVersion, nodeVersion));
    }
  }

  /** Throws {@code MALFORMED} unless {@code compressedPage} is a zstd frame of a page. */
  public static BackupPage decodePage(ByteString compressedPage) {
    byte[] frame = compressedPage.toByteArray();
    long size = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (size < 0 || size > MAX_PAGE_BYTES) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the page is not a zstd frame that declares at most " + MAX_PAGE_BYTES + " bytes");
    }
    try {
      return BackupPage.parseFrom(Zstd.decompress(frame, (int) size));
    } catch (InvalidProtocolBufferException | ZstdException e) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "the page is corrupt: " + e.getMessage());
    }
  }

  public static ByteString encodePage(List<BackupRecord> records) {
    return Chunks.compress(BackupPage.newBuilder().addAllRecords(records).build().toByteArray());
  }

  /** Returns a page of a tail. */
  public static ByteString encodeChunkPage(StoredChunk chunk) {
    return encodePage(
        List.of(
            BackupRecord.newBuilder().setChunk(BackupChunk.newBuilder().setChunk(chunk)).build()));
  }

  /** Throws {@code MALFORMED} unless {@code compressedPage} is from {@link #encodeChunkPage}. */
  public static StoredChunk decodeChunkPage(ByteString compressedPage) {
    List<BackupRecord> records = decodePage(compressedPage).getRecordsList();
    if (records.size() != 1
        || records.getFirst().getChunk().getChunk().getTransactionsCount() == 0) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "a page of a tail must have one chunk");
    }
    return records.getFirst().getChunk().getChunk();
  }

  /** Returns a record without a placement key. It shares {@code key}. */
  public static BackupRecord.Builder createEntryRecord(byte[] key, ByteString value) {
    return BackupRecord.newBuilder()
        .setEntry(
            BackupEntry.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(key)).setValue(value));
  }
}
