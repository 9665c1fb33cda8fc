package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.simulation.MemoryStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TokenEndingsTest {
  @Test
  void holdsOnlyUncoveredEndingsWhateverTheirOrder() {
    List<TokenEnding> expected =
        List.of(
            createRangeEnding("rep", 100),
            createRangeEnding("other", 1),
            createTokenEnding("rep", 100),
            createTokenEnding("third", 1),
            createTokenEnding("rep", 1).toBuilder().clearTokenIssuedMillis().build());
    List<TokenEnding> all = new ArrayList<>(expected);
    for (int millis = 1; millis <= 100; millis++) {
      all.add(createRangeEnding("rep", millis));
      all.add(createTokenEnding("rep", millis));
    }

    for (int seed = 0; seed < 10; seed++) {
      Collections.shuffle(all, new Random(seed));
      TokenEndingList list = createList(all);

      assertThat(list.getEndingsList()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(list.getDigest()).isEqualTo(createList(expected).getDigest());
    }
  }

  private static TokenEndingList createList(List<TokenEnding> logged) {
    TokenEndings endings = new TokenEndings(new MemoryStore());
    logged.forEach(ending -> endings.recordPut(ShardKeys.getTokenEndingKey(ending)));
    return endings.getList(0);
  }

  private static TokenEnding createRangeEnding(String subject, long issuedBeforeMillis) {
    return TokenEnding.newBuilder()
        .setSubject(subject)
        .setIssuedBeforeMillis(issuedBeforeMillis)
        .build();
  }

  private static TokenEnding createTokenEnding(String subject, long issuedMillis) {
    return TokenEnding.newBuilder()
        .setSubject(subject)
        .setFingerprint(ByteString.copyFromUtf8("token " + issuedMillis))
        .setTokenIssuedMillis(issuedMillis)
        .build();
  }
}
