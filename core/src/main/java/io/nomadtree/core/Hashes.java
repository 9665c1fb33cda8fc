package io.nomadtree.core;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hash functions. */
public final class Hashes {
  /** Never updated. Cloning it avoids the provider lookup and reflection of each new instance. */
  private static final MessageDigest SHA_256_PROTOTYPE = loadSha256();

  private Hashes() {}

  /** Returns a number of {@code bitCount} bits, from 1 to 31, by Fibonacci hashing. */
  public static int getSlot(long key, int bitCount) {
    return (int) ((key * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - bitCount));
  }

  public static ByteString computeSha256(ByteString content) {
    return ByteString.copyFrom(createSha256().digest(content.toByteArray()));
  }

  public static MessageDigest createSha256() {
    try {
      return (MessageDigest) SHA_256_PROTOTYPE.clone();
    } catch (CloneNotSupportedException e) {
      return loadSha256();
    }
  }

  private static MessageDigest loadSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
