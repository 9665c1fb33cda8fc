package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.storage.Messages;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;

/**
 * Signs the state that devices keep for the server: cursors, resume tokens and page tokens. They
 * name scopes and nodes, so a device must not be able to alter them. Thread-safe.
 */
public final class TokenSigner {

  private static final int SIGNATURE_BYTES = 16;

  /** The signature covers the purpose, which includes the version of the content's format. */
  public enum Purpose {
    CURSOR("cursor/1"),
    RESUME_TOKEN("resume token/2"),
    PAGE_TOKEN("page token/2");

    private final String label;

    Purpose(String label) {
      this.label = label;
    }
  }

  private final Hmac hmac;

  public TokenSigner(byte[] clusterKey) {
    hmac = new Hmac(clusterKey);
  }

  public ByteString sign(Purpose purpose, MessageLite message) {
    ByteString content = message.toByteString();
    return ByteString.copyFrom(computeSignature(purpose, content)).concat(content);
  }

  public <T> T verify(Purpose purpose, ByteString token, Parser<T> parser) {
    if (token.size() < SIGNATURE_BYTES
        || !MessageDigest.isEqual(
            token.substring(0, SIGNATURE_BYTES).toByteArray(),
            computeSignature(purpose, token.substring(SIGNATURE_BYTES)))) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "this cluster did not issue the " + purpose.label);
    }
    return Messages.parse(parser, token.substring(SIGNATURE_BYTES));
  }

  private byte[] computeSignature(Purpose purpose, ByteString content) {
    Mac mac = hmac.createMac();
    mac.update(purpose.label.getBytes(StandardCharsets.UTF_8));
    return Arrays.copyOf(mac.doFinal(content.toByteArray()), SIGNATURE_BYTES);
  }
}
