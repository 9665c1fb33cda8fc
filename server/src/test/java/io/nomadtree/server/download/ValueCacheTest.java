package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ValuePiece;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ValueCacheTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("abcdefgh");
  private static final ByteString DIGEST = Hashes.computeSha256(VALUE);

  private final ValueCache cache = new ValueCache(NodeMemory.createUnlimited(), 0);

  @Test
  void assemblesOverlappingPiecesAndIgnoresLateAndEarlyOnes() {
    cache.addPiece("rep", createPiece(0, "abcd", false));
    cache.addPiece("rep", createPiece(0, "ab", false));
    cache.addPiece("rep", createPiece(6, "gh", true));
    assertThat(cache.find("rep", DIGEST).getOffset()).isEqualTo(4);
    cache.addPiece("rep", createPiece(2, "cdefgh", true));
    cache.addPiece("rep", createPiece(0, "other", true));

    assertThat(cache.find("rep", DIGEST).getContent()).isEqualTo(VALUE);
    assertThat(cache.find("other rep", DIGEST).getIsLast()).isFalse();
  }

  @Test
  void rejectsContentWithAnotherDigestAndStartsAgain() {
    cache.addPiece("rep", createPiece(0, "abcX", false));

    assertThatThrownBy(() -> cache.addPiece("rep", createPiece(4, "efgh", true)))
        .hasMessageContaining("do not have piece.digest");
    assertThat(cache.find("rep", DIGEST).getOffset()).isZero();
  }

  @Test
  void rejectsPiecePastTheLimit() {
    assertThatThrownBy(() -> cache.addPiece("rep", createPiece(-1, "ab", false)))
        .hasMessageContaining("the limit is 1048576");
  }

  @Test
  void keepsValueWhileAnotherSubjectAddsMoreThanTheCacheHolds() {
    cache.addPiece("rep", createPiece(0, "abcdefgh", true));
    byte[] bytes = new byte[Limits.MAX_NAMED_VALUE_BYTES];
    for (int i = 0; i < 20; i++) {
      Arrays.fill(bytes, (byte) i);
      ByteString content = ByteString.copyFrom(bytes);
      cache.addPiece(
          "other rep",
          ValuePiece.newBuilder()
              .setDigest(Hashes.computeSha256(content))
              .setContent(content)
              .build());
    }

    assertThat(cache.find("rep", DIGEST).getContent()).isEqualTo(VALUE);
  }

  private static ValuePiece createPiece(int offset, String content, boolean isLast) {
    return ValuePiece.newBuilder()
        .setDigest(DIGEST)
        .setOffset(offset)
        .setContent(ByteString.copyFromUtf8(content))
        .setIsLast(isLast)
        .build();
  }
}
