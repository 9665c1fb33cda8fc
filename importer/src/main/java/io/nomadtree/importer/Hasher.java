package io.nomadtree.importer;

import io.nomadtree.core.Hashes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;

/** SHA-256 over a sequence of values, each with its length. Used once. */
final class Hasher {
  private final MessageDigest digest = Hashes.createSha256();

  Hasher addLong(long value) {
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    return this;
  }

  Hasher addBytes(byte[] bytes) {
    addLong(bytes.length);
    digest.update(bytes);
    return this;
  }

  Hasher addText(String text) {
    return addBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  Hasher addFile(Path file) throws IOException {
    addLong(Files.size(file));
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    }
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return this;
  }

  byte[] computeBytes() {
    return digest.digest();
  }

  /** Returns the first 64 bits of the hash. */
  long computeLong() {
    return ByteBuffer.wrap(computeBytes()).getLong();
  }
}
