package io.nomadtree.server.auth;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256 under one key. Thread-safe. */
public final class Hmac {
  private static final String ALGORITHM = "HmacSHA256";

  /** Never updated. Cloning it costs a fraction of a provider lookup and a key schedule. */
  private final Mac prototype;

  public Hmac(byte[] key) {
    try {
      prototype = Mac.getInstance(ALGORITHM);
      prototype.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns 32 bytes that are independent of those of any other {@code purpose}. */
  public byte[] deriveKey(String purpose) {
    return createMac().doFinal(purpose.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns an initialized instance for one message. */
  public Mac createMac() {
    try {
      return (Mac) prototype.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
