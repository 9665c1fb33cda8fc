package io.nomadtree.server.office;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.RevertDryRunState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.Mac;

/**
 * Encodes the {@code dryRunState} of {@code /v1/revert}, with which any node plans a page on top of
 * the earlier ones. It is signed, because its operations are applied without a check.
 */
final class DryRunStates {
  /** Its text must fit in the body of a request, even if it does not compress. */
  private static final int MAX_BYTES = 5 << 20;

  private static final char SEPARATOR = '.';

  private DryRunStates() {}

  static String encodeState(RevertDryRunState state, Hmac secret) {
    if (state.getSerializedSize() > MAX_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the reverts of this dry run have over %d bytes; choose a shorter period"
              .formatted(MAX_BYTES));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(bytes)) {
      state.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return signContent(Base64.getEncoder().encodeToString(bytes.toByteArray()), secret);
  }

  static RevertDryRunState decodeState(String text, Hmac secret) {
    String content = text.substring(text.indexOf(SEPARATOR) + 1);
    if (!MessageDigest.isEqual(encodeText(text), encodeText(signContent(content, secret)))) {
      throw Arguments.createMalformed("\"dryRunState\" is not from a reply of this cluster");
    }
    byte[] bytes = Base64.getDecoder().decode(content);
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return RevertDryRunState.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The secret's other inputs start with a length, or with -1. */
  private static String signContent(String content, Hmac secret) {
    Mac mac = secret.createMac();
    mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(-2).flip());
    return Base64.getEncoder().encodeToString(mac.doFinal(encodeText(content)))
        + SEPARATOR
        + content;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
