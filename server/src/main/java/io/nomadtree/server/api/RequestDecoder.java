package io.nomadtree.server.api;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.sync.SyncInput;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a request body into a message. Whatever the bytes, it throws only {@link
 * NomadtreeException}, and it reserves memory before it allocates it.
 *
 * @param isCompressed whether the body is zstd
 */
record RequestDecoder(BodyFormat format, boolean isCompressed) {
  /** Allows a transaction of the maximum size whose fields average 11 bytes or more. */
  static final long MAX_OBJECT_COUNT = 6_000_000;

  /** Decoding this many bytes takes well under a millisecond. */
  private static final int SMALL_BODY_BYTES = 64 << 10;

  private static final int BUFFER_GROWTH_FACTOR = 4;

  /** A context is expensive to create, so each event loop and codec thread keeps one. */
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private interface BinaryParser<T> {
    T parse(ByteString binary) throws IOException;
  }

  /** Returns the decoder for the values of a request's headers. */
  static RequestDecoder fromHeaders(
      @Nullable String contentType, @Nullable String contentEncoding) {
    BodyFormat format =
        BodyFormat.findByContentType(contentType)
            .orElseThrow(
                () ->
                    new NomadtreeException(
                        ErrorCode.MALFORMED,
                        "Content-Type must be application/x-protobuf or application/json, not "
                            + contentType));
    boolean isCompressed = contentEncoding != null && !contentEncoding.equalsIgnoreCase("identity");
    if (isCompressed && !"zstd".equalsIgnoreCase(contentEncoding)) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "Content-Encoding must be zstd or absent, not " + contentEncoding);
    }
    return new RequestDecoder(format, isCompressed);
  }

  static NomadtreeException createSizeError(String subject) {
    return new NomadtreeException(
        ErrorCode.LIMIT_EXCEEDED,
        subject + " exceeds the limit of " + Limits.MAX_REQUEST_BYTES + " bytes");
  }

  /** Returns whether decoding {@code body} is certain to be quick enough for an event loop. */
  boolean isQuickToDecode(byte[] body) {
    if (format != BodyFormat.BINARY || body.length > SMALL_BODY_BYTES) {
      return false;
    }
    if (!isCompressed) {
      return true;
    }
    long declaredSize = getDeclaredSize(body);
    return declaredSize >= 0 && declaredSize <= SMALL_BODY_BYTES;
  }

  /** Calls {@code memoryReserver}, which can throw, with each number of bytes that it needs. */
  @SuppressWarnings("unchecked") // A prototype's parser returns the prototype's class.
  <T extends Message> T decodeBody(byte[] body, T prototype, LongConsumer memoryReserver) {
    return (T) decode(body, prototype, memoryReserver, prototype.getParserForType()::parseFrom);
  }

  /** As {@link #decodeBody}, for a {@link SyncRequest}. */
  SyncInput decodeSync(byte[] body, LongConsumer memoryReserver) {
    return decode(body, SyncRequest.getDefaultInstance(), memoryReserver, SyncInput::parse);
  }

  private <T> T decode(
      byte[] body, Message prototype, LongConsumer memoryReserver, BinaryParser<T> parser) {
    ByteString content =
        isCompressed ? decompressBody(body, memoryReserver) : UnsafeByteOperations.unsafeWrap(body);
    try {
      ObjectCounter.Estimate estimate =
          ObjectCounter.countObjects(format, content, prototype.getDescriptorForType());
      if (estimate.objectCount() > MAX_OBJECT_COUNT) {
        throw new NomadtreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "the body has about %d elements; the limit is %d"
                .formatted(estimate.objectCount(), MAX_OBJECT_COUNT));
      }
      memoryReserver.accept(content.size() + estimate.heapBytes());
      return parser.parse(format.convertToBinary(content, prototype));
    } catch (IOException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the body is not a valid %s in %s: %s"
              .formatted(
                  prototype.getDescriptorForType().getName(),
                  format.getMediaType(),
                  Failures.describe(e)),
          e);
    }
  }

  /** Decompresses in one step, because a streaming decoder allocates the window that it is told. */
  private static ByteString decompressBody(byte[] body, LongConsumer memoryReserver) {
    long declaredSize = getDeclaredSize(body);
    if (declaredSize > Limits.MAX_REQUEST_BYTES) {
      throw createSizeError("the decompressed body");
    }
    int capacity = declaredSize >= 0 ? (int) declaredSize : SMALL_BODY_BYTES;
    int reservedBytes = 0;
    while (true) {
      memoryReserver.accept(capacity - reservedBytes);
      reservedBytes = capacity;
      byte[] content = new byte[capacity];
      try {
        long size =
            DECOMPRESSORS.get().decompressByteArray(content, 0, capacity, body, 0, body.length);
        return UnsafeByteOperations.unsafeWrap(content, 0, (int) size);
      } catch (ZstdException e) {
        if (declaredSize >= 0 || e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
          throw new NomadtreeException(
              ErrorCode.MALFORMED, "the body is not valid zstd: " + e.getMessage(), e);
        }
        if (capacity == Limits.MAX_REQUEST_BYTES) {
          throw createSizeError("the decompressed body");
        }
        capacity = Math.min(BUFFER_GROWTH_FACTOR * capacity, Limits.MAX_REQUEST_BYTES);
      }
    }
  }

  /** Returns the content size if {@code body} is one frame that declares it, or else below 0. */
  private static long getDeclaredSize(byte[] body) {
    try {
      boolean isOneFrame = body.length > 0 && Zstd.findFrameCompressedSize(body) == body.length;
      return isOneFrame ? Zstd.getFrameContentSize(body) : -1;
    } catch (ZstdException e) {
      return -1;
    }
  }
}
