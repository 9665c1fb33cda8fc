package io.nomadtree.server.download;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.download.TokenSigner.Purpose;
import io.nomadtree.server.proto.ResumeState;
import javax.crypto.Mac;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TokenSignerTest {
  private static final byte[] KEY = new byte[32];
  private static final int SIGNATURE_BYTES = 16;
  private static final ResumeState STATE =
      ResumeState.newBuilder().setTasks(ByteString.copyFromUtf8("166-secret")).build();

  private final TokenSigner signer = new TokenSigner(KEY);

  @ParameterizedTest
  @EnumSource(names = {"RESUME_TOKEN", "PAGE_TOKEN"})
  void hidesTheScanPosition(Purpose purpose) {
    ByteString token = signer.sign(purpose, STATE);

    assertThat(token.toString(ISO_8859_1)).doesNotContain("secret");
    TokenSigner otherNode = new TokenSigner(KEY);
    assertThat(otherNode.verify(purpose, token, ResumeState.parser())).isEqualTo(STATE);
    assertThat(otherNode.sign(purpose, STATE).toByteArray()).isEqualTo(token.toByteArray());
  }

  @ParameterizedTest
  @EnumSource(names = {"RESUME_TOKEN", "PAGE_TOKEN"})
  void confirmsNoGuessedPlaintext(Purpose purpose) {
    ByteString signature = signer.sign(purpose, STATE).substring(0, SIGNATURE_BYTES);

    assertRejected(purpose, signature.concat(STATE.toByteString()));
  }

  @ParameterizedTest
  @EnumSource
  void rejectsAlteredAndTruncatedTokens(Purpose purpose) {
    ByteString token = signer.sign(purpose, STATE);
    for (int index = 0; index < token.size(); index++) {
      byte[] altered = token.toByteArray();
      altered[index] ^= 1;
      assertRejected(purpose, ByteString.copyFrom(altered));
      assertRejected(purpose, token.substring(0, index));
    }
  }

  @Test
  void acceptsTheCursorsThatDevicesHaveStored() {
    assertThat(signer.verify(Purpose.CURSOR, signPlaintext("cursor/1"), ResumeState.parser()))
        .isEqualTo(STATE);
  }

  /** The SDKs then repeat the interrupted download from their cursor. */
  @Test
  void rejectsAnUnencryptedResumeToken() {
    assertRejected(Purpose.RESUME_TOKEN, signPlaintext("resume token/2"));
  }

  private static ByteString signPlaintext(String label) {
    Mac mac = new Hmac(KEY).createMac();
    mac.update(label.getBytes(UTF_8));
    return ByteString.copyFrom(mac.doFinal(STATE.toByteArray()), 0, SIGNATURE_BYTES)
        .concat(STATE.toByteString());
  }

  private void assertRejected(Purpose purpose, ByteString token) {
    assertThatThrownBy(() -> signer.verify(purpose, token, ResumeState.parser()))
        .isInstanceOfSatisfying(
            NomadtreeException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CURSOR_INVALID));
  }
}
