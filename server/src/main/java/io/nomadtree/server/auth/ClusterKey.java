package io.nomadtree.server.auth;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The secret that all nodes of a cluster share. Each use derives its own key, so a signature made
 * for one purpose is valid for no other. Immutable.
 */
public final class ClusterKey {
  public static final int KEY_BYTES = 32;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] secret;

  private ClusterKey(byte[] secret) {
    this.secret = secret;
  }

  public static ClusterKey generate() {
    byte[] secret = new byte[KEY_BYTES];
    RANDOM.nextBytes(secret);
    return new ClusterKey(secret);
  }

  public static ClusterKey read(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.US_ASCII).strip();
    if (text.length() != 2 * KEY_BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IOException(
          "cluster key file " + file + " does not hold " + 2 * KEY_BYTES + " hexadecimal digits");
    }
    return new ClusterKey(HexFormat.of().parseHex(text));
  }

  public void write(Path file) throws IOException {
    DurableFiles.writeSecretFile(file, HexFormat.of().formatHex(secret) + "\n");
  }

  public ClusterKey deriveKey(String purpose) {
    return new ClusterKey(computeMac(purpose.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the HMAC-SHA256 of {@code message}, which has {@link #KEY_BYTES} bytes. */
  public byte[] computeMac(byte[] message) {
    return new Hmac(secret).createMac().doFinal(message);
  }

  /** Returns what a request presents to prove that its sender has this key. It reveals no other. */
  public ByteString deriveProof() {
    return ByteString.copyFrom(deriveKey("key proof").secret);
  }

  public byte[] toByteArray() {
    return secret.clone();
  }
}
