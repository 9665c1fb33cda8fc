package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import java.security.MessageDigest;

/** A compressed chunk that many devices get, with the SHA-256 digest that names it. */
record Page(ByteString digest, ByteString chunk) {

  static Page of(ByteString chunk) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(chunk.asReadOnlyByteBuffer());
    return new Page(ByteString.copyFrom(digest.digest()), chunk);
  }
}
