package io.nomadtree.server.download;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import java.security.MessageDigest;

/** A compressed chunk that many devices get, with the SHA-256 digest that names it. */
record Page(ByteString digest, ByteString chunk) {
  private static final int MAX_FRAME_HEADER_BYTES = 18;

  /** Returns the size before compression. */
  long getContentBytes() {
    return Zstd.getFrameContentSize(
        chunk.substring(0, Math.min(chunk.size(), MAX_FRAME_HEADER_BYTES)).toByteArray());
  }

  static Page of(ByteString chunk) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(chunk.asReadOnlyByteBuffer());
    return new Page(ByteString.copyFrom(digest.digest()), chunk);
  }
}
