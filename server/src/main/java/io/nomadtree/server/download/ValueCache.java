package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ValuePiece;
import io.nomadtree.server.proto.CachedValuesRequest;
import io.nomadtree.server.proto.CachedValuesResponse;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.HexFormat;

/**
 * The values that syncs and cursors name by their SHA-256 digests, and the prefixes of those that
 * are being uploaded. Any entry can be lost, because the device has the value or a download derives
 * it again. A subject reaches only its own entries. One for each node; thread-safe.
 */
public final class ValueCache {
  private static final int DIGEST_BYTES = 32;
  private static final int HEAP_BYTES_PER_ENTRY = 300;

  /** Enough for the subscriptions, two scopes and their anchors. */
  private static final long MAX_SUBJECT_BYTES = 6L * Limits.MAX_NAMED_VALUE_BYTES;

  /** An upload in pieces ends only if its prefix stays cached. */
  private static final long MIN_BYTES = 2 * MAX_SUBJECT_BYTES;

  /** An entry is a piece at offset 0. */
  private final LruCache<String, LruCache<ByteString, ValuePiece>> entriesBySubject;

  public ValueCache(NodeMemory memory, long maxBytes) {
    memory.addBytes(MIN_BYTES);
    entriesBySubject = new LruCache<>(MIN_BYTES);
    memory.addCache(
        Math.max(0, maxBytes - MIN_BYTES),
        limit -> entriesBySubject.setMaxBytes(MIN_BYTES + limit));
  }

  /** Throws if a piece is malformed. */
  public CachedValuesResponse handleRequest(CachedValuesRequest request) {
    request.getPiecesList().forEach(piece -> addPiece(request.getSubject(), piece));
    CachedValuesResponse.Builder response = CachedValuesResponse.newBuilder();
    for (ByteString digest : request.getDigestsList()) {
      response.addValues(find(request.getSubject(), digest));
    }
    return response.build();
  }

  /** Returns the whole value with {@code is_last}, or else only the offset of the next piece. */
  ValuePiece find(String subject, ByteString digest) {
    ValuePiece entry = findEntry(subject, digest);
    return entry.getIsLast()
        ? entry
        : ValuePiece.newBuilder().setDigest(digest).setOffset(entry.getContent().size()).build();
  }

  private ValuePiece findEntry(String subject, ByteString digest) {
    LruCache<ByteString, ValuePiece> entries = entriesBySubject.get(subject);
    ValuePiece entry = entries == null ? null : entries.get(digest);
    return entry == null ? ValuePiece.getDefaultInstance() : entry;
  }

  /** Ignores a piece that does not extend the cached prefix, as a resent or late one. */
  synchronized void addPiece(String subject, ValuePiece piece) {
    checkDigest("piece.digest", piece.getDigest());
    long offset = Integer.toUnsignedLong(piece.getOffset());
    long endOffset = offset + piece.getContent().size();
    if (endOffset > Limits.MAX_NAMED_VALUE_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "piece ends at byte %d; the limit is %d"
              .formatted(endOffset, Limits.MAX_NAMED_VALUE_BYTES));
    }
    ValuePiece entry = findEntry(subject, piece.getDigest());
    ByteString prefix = entry.getContent();
    if (entry.getIsLast()
        || offset > prefix.size()
        || (endOffset <= prefix.size() && !piece.getIsLast())) {
      return;
    }
    // The copies keep no message's buffer alive.
    ByteString digest = ByteString.copyFrom(piece.getDigest().toByteArray());
    ByteString content =
        ByteString.copyFrom(
            prefix.substring(0, (int) offset).concat(piece.getContent()).toByteArray());
    if (piece.getIsLast() && !Hashes.computeSha256(content).equals(digest)) {
      putEntry(subject, ValuePiece.newBuilder().setDigest(digest).build());
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the %d bytes of the pieces do not have piece.digest %s"
              .formatted(content.size(), HexFormat.of().formatHex(digest.toByteArray())));
    }
    putEntry(
        subject,
        ValuePiece.newBuilder()
            .setDigest(digest)
            .setContent(content)
            .setIsLast(piece.getIsLast())
            .build());
  }

  private void putEntry(String subject, ValuePiece entry) {
    LruCache<ByteString, ValuePiece> entries = entriesBySubject.get(subject);
    entries = entries == null ? new LruCache<>(MAX_SUBJECT_BYTES) : entries;
    entries.put(entry.getDigest(), entry, HEAP_BYTES_PER_ENTRY + (long) entry.getContent().size());
    entriesBySubject.put(subject, entries, HEAP_BYTES_PER_ENTRY + entries.getByteCount());
  }

  static void checkDigest(String name, ByteString digest) {
    if (digest.size() != DIGEST_BYTES) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "%s has %d bytes; a SHA-256 digest has %d".formatted(name, digest.size(), DIGEST_BYTES));
    }
  }
}
