package io.nomadtree.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import java.util.function.LongConsumer;

/** The encoding of a download chunk: one zstd frame that holds a serialized {@link Changes}. */
public final class Chunks {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MAX_FRAME_HEADER_BYTES = 18;

  /** A context is expensive to create, so each thread keeps one. */
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));

  private static final int BUFFER_BYTES = 128 << 10;

  /** The output needs as much room as the input, and is usually a quarter of it. */
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);

  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Chunks() {}

  public static ByteString compress(byte[] content) {
    return compress(UnsafeByteOperations.unsafeWrap(content));
  }

  /** Returns one zstd frame that declares its content size. */
  public static ByteString compress(ByteString content) {
    BackingArray input = BackingArray.of(content);
    int maxSize = Math.toIntExact(Zstd.compressBound(content.size()));
    byte[] output = maxSize <= BUFFER_BYTES ? BUFFERS.get() : new byte[maxSize];
    int size =
        COMPRESSORS
            .get()
            .compressByteArray(output, 0, maxSize, input.bytes, input.start, content.size());
    return ByteString.copyFrom(output, 0, size);
  }

  /** Returns the size of a result of {@link #compress} before compression. */
  public static long getContentBytes(ByteString chunk) {
    return Zstd.getFrameContentSize(
        chunk.substring(0, Math.min(chunk.size(), MAX_FRAME_HEADER_BYTES)).toByteArray());
  }

  /** Reverses {@link #compress}. {@code reserver} first gets the size of the result. */
  public static byte[] decompress(byte[] frame, LongConsumer reserver) {
    int size = Math.toIntExact(Zstd.getFrameContentSize(frame));
    reserver.accept(size);
    byte[] content = new byte[size];
    DECOMPRESSORS.get().decompressByteArray(content, 0, size, frame, 0, frame.length);
    return content;
  }

  public static Changes decode(ByteString chunk) {
    try {
      return Changes.parseFrom(Zstd.decompress(chunk.toByteArray()));
    } catch (InvalidProtocolBufferException | ZstdException e) {
      throw new NomadtreeException(ErrorCode.INTERNAL, "download chunk is corrupt", e);
    }
  }
}
