package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.storage.Messages;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs the state that devices keep for the server: cursors, resume tokens and page tokens. They
 * name scopes and nodes, so a device must not be able to alter them. Thread-safe.
 *
 * <p>The position of a scan can be outside the grants, so resume tokens and page tokens are also
 * encrypted, with AES-CTR. The signature is the IV, as in SIV, so that equal states give equal
 * tokens on all nodes.
 */
public final class TokenSigner {

  private static final int SIGNATURE_BYTES = 16;

  /** The signature covers the purpose, which includes the version of the content's format. */
  public enum Purpose {
    CURSOR("cursor/1", /* isEncrypted= */ false),
    PIN_PROOF("pin proof/1", /* isEncrypted= */ false),
    RESUME_TOKEN("resume token/2", /* isEncrypted= */ true),
    PAGE_TOKEN("page token/2", /* isEncrypted= */ true),
    QUERY_TOKEN("page token of a query/1", /* isEncrypted= */ true);

    private final String label;
    private final boolean isEncrypted;

    Purpose(String label, boolean isEncrypted) {
      this.label = label;
      this.isEncrypted = isEncrypted;
    }
  }

  private final Hmac plaintextTokenHmac;

  /** With one key for both kinds, the signature would confirm a guess of the encrypted content. */
  private final Hmac encryptedTokenHmac;

  private final SecretKeySpec encryptionKey;

  public TokenSigner(byte[] clusterKey) {
    plaintextTokenHmac = new Hmac(clusterKey);
    encryptedTokenHmac = new Hmac(plaintextTokenHmac.deriveKey("scan token signature"));
    encryptionKey = new SecretKeySpec(plaintextTokenHmac.deriveKey("scan token encryption"), "AES");
  }

  public ByteString sign(Purpose purpose, MessageLite message) {
    ByteString content = message.toByteString();
    byte[] signature = computeSignature(purpose, content);
    return ByteString.copyFrom(signature)
        .concat(purpose.isEncrypted ? applyKeystream(signature, content) : content);
  }

  public <T> T verify(Purpose purpose, ByteString token, Parser<T> parser) {
    if (token.size() >= SIGNATURE_BYTES) {
      byte[] signature = token.substring(0, SIGNATURE_BYTES).toByteArray();
      ByteString body = token.substring(SIGNATURE_BYTES);
      ByteString content = purpose.isEncrypted ? applyKeystream(signature, body) : body;
      if (MessageDigest.isEqual(signature, computeSignature(purpose, content))) {
        return Messages.parse(parser, content);
      }
    }
    throw new NomadtreeException(
        ErrorCode.CURSOR_INVALID, "this cluster did not issue the " + purpose.label);
  }

  private byte[] computeSignature(Purpose purpose, ByteString content) {
    Mac mac = (purpose.isEncrypted ? encryptedTokenHmac : plaintextTokenHmac).createMac();
    mac.update(purpose.label.getBytes(StandardCharsets.UTF_8));
    return Arrays.copyOf(mac.doFinal(content.toByteArray()), SIGNATURE_BYTES);
  }

  /** Encrypts or decrypts {@code input}, which is the same operation in counter mode. */
  private ByteString applyKeystream(byte[] signature, ByteString input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, encryptionKey, new IvParameterSpec(signature));
      return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
